import inspect

import pytest

import tailwater


def list_public_members(api_class):
    """Returns each member's name, with the parameters and defaults of a method."""
    return {
        name: inspect.isfunction(member)
        and [
            (parameter.name, parameter.default) for parameter in inspect.signature(member).parameters.values()
        ]
        for name, member in inspect.getmembers(api_class)
        if not name.startswith("_")
    }


@pytest.mark.parametrize("class_name", ["Client", "Stream", "Producer"])
def test_mirror_asyncio_api(class_name):
    expected = list_public_members(getattr(tailwater, f"Async{class_name}"))
    members = list_public_members(getattr(tailwater, class_name))
    assert {name: members.get(name) for name in expected} == expected
