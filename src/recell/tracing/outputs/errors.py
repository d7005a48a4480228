"""The error of a publication that its callers can recover from by executing the work."""

from recell.formats.errors import RecellError


class OutputConflictError(RecellError):
    """The path in the argument has an entry that the saved work could not have replaced or deleted."""

    def __str__(self) -> str:
        return (
            f"Cannot restore the saved output {self.args[0]}: an entry of another type, such as a directory, "
            "is in its way, the file has several hard links, or you may not write there. "
            "Move that entry, or run the work that writes it again"
        )
