"""Reducers for library types. Each module is imported when a value of its library is first met."""
