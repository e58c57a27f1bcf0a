# Python's `read_messages` stopped at an integer of over 4,300 digits

**Found by** an independent tester (a model).

**How it showed.** It returned no message of that chunk, and blamed the content type.

**Cause.** CPython's limit on integer conversion raises `ValueError`, like malformed JSON.

**Fix** (7986d0c). Such an integer becomes a `Decimal`.

**Tests.** `test_read_integer_above_conversion_limit` in `clients/python/tests/test_client.py` fails without it.
