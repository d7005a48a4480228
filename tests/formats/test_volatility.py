import pytest

from recell.formats import volatility
from recell.formats.records import decode_record, encode_record
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.records import CellRecord

SECRET_SENTENCE = "set the environment variable KEY to a value that is not in its source, and may be a secret"
LEGACY_REASONS = {
    "raised an exception": ("", VolatileKind.EXCEPTION),
    "was interrupted": ("", VolatileKind.INTERRUPT),
    "ran a program that was killed by SIGKILL": ("SIGKILL", VolatileKind.KILLED_PROGRAM),
    "received OSError while a saved value was restored": ("OSError", VolatileKind.RESTORATION_ERROR),
    SECRET_SENTENCE: ("environment variable KEY", VolatileKind.UNSAVED_VARIABLE),
    "read a b.nc, which then changed or became unreadable": ("a b.nc", VolatileKind.CHANGED_INPUT),
    "modified {0}\n.log in place": ("{0}\n.log", VolatileKind.MODIFIED_FILE),
    "ran task f, which ran task g, which modified log in place": (
        "log",
        VolatileKind.MODIFIED_FILE,
        ("f", "g"),
    ),
    "ran task f, which created /a in place": ("/a", VolatileKind.CREATED_FILE, ("f",)),
    "changed other files while it updated /a in place": ("/a", VolatileKind.INTERLEAVED_UPDATE),
    "ran task f, which had to change its files in place": ("", VolatileKind.UNSTAGED_ATTEMPT, ("f",)),
    "left /a open for writing": ("/a", VolatileKind.OPEN_FILE),
    "used the network (example.org)": ("used the network (example.org)", VolatileKind.EXTERNAL_ACCESS),
    "ran task f, which raised an exception": ("", VolatileKind.EXCEPTION, ("f",)),
    "called atexit.register": ("called atexit.register", VolatileKind.OTHER),
}


def decode_legacy_record(sentence):
    return decode_record(encode_record({"code": b"", "volatile_reasons": [sentence]}).frames, CellRecord)


@pytest.mark.parametrize(("sentence", "fields"), LEGACY_REASONS.items())
def test_sentence_of_an_earlier_release_is_classified(sentence, fields):
    record = decode_legacy_record(sentence)
    assert record.volatile_reasons == [VolatileReason(*fields)]
    assert str(record.volatile_reasons[0]) == sentence
    assert record.has_failed() == (sentence == "raised an exception")
    assert decode_record(record.encode().frames, CellRecord) == record


def test_classification_does_not_depend_on_the_displayed_text(monkeypatch):
    monkeypatch.setitem(volatility._TEMPLATES, VolatileKind.UNSAVED_VARIABLE, "assigned {}")
    assert decode_legacy_record(SECRET_SENTENCE).has_volatile_kind(VolatileKind.UNSAVED_VARIABLE)
    stored = CellRecord(b"", volatile_reasons=[VolatileReason(SECRET_SENTENCE)]).encode()
    assert not decode_record(stored.frames, CellRecord).has_volatile_kind(VolatileKind.UNSAVED_VARIABLE)


def test_every_kind_has_a_description():
    assert all(str(VolatileReason("subject", kind)) for kind in VolatileKind)
