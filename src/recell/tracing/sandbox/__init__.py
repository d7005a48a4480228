"""Executing cells and tasks so that they change no tracked file, for `recell verify`."""
