"""An image differs from its dictionaries after every kind of change."""

import random

import pytest

from recell.fingerprint.addresses import HAS_VERSION_TAGS
from recell.fingerprint.dictionary_images import DictionaryImage, has_own_table

pytestmark = pytest.mark.skipif(HAS_VERSION_TAGS, reason="images are used from Python 3.14")

CHANGES = {
    "assign": lambda items, key: items.__setitem__(key, object()),
    "add": lambda items, key: items.__setitem__("new", None),
    "delete": lambda items, key: items.pop(key),
    "pop last": lambda items, key: items.popitem(),
    "replace last key": lambda items, key: items.__setitem__("new", items.popitem()[1]),
    "clear": lambda items, key: items.clear(),
    "grow": lambda items, key: items.update(dict.fromkeys(range(-200_000, 0))),
}


@pytest.mark.parametrize("name", CHANGES)
@pytest.mark.parametrize("key_type", [str, int])
def test_change_is_detected(name, key_type):
    generator = random.Random(0)
    for size in (1, 5, 6, 200, 40_000):
        dictionaries = [{}, {key_type(index): index for index in range(size)}, {"a": 1}]
        original_items = list(dictionaries[1].items())
        image = DictionaryImage(dictionaries)
        assert all(map(has_own_table, dictionaries)) and image.is_unchanged()
        CHANGES[name](dictionaries[1], generator.choice(original_items)[0])
        assert not image.is_unchanged()


def test_first_item_is_detected():
    image = DictionaryImage([items := {}])
    items["a"] = 1
    assert not image.is_unchanged()


def test_instance_dictionary_shares_its_keys():
    class Record:
        def __init__(self):
            self.value = 1

    assert not has_own_table(vars(Record()))
