"""The default encoding of a state machine's snapshots."""

from collections import Counter
from http import HTTPStatus

import pytest

from sennit._base import to_json

SHARED = [1]


@pytest.mark.parametrize("state", [{"ann": Counter(EUR=100)}, [HTTPStatus.OK], {"a": SHARED, "b": SHARED}, (1,), {1: 1}])
def test_json_refuses_a_state_that_it_would_change(state):
    """BUG-3004."""
    with pytest.raises(TypeError, match="does not come back"):
        to_json(state)


def test_json_takes_equal_values_that_are_not_shared():
    assert to_json({"a": [1], "b": [1], "c": [None, True, 0.5, "x", "x"]}) == '{"a":[1],"b":[1],"c":[null,true,0.5,"x","x"]}'
