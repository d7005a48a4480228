"""Process state that has public getters and setters, and so is saved and restored by value."""
