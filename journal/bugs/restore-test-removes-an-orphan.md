# The test of an incomplete restore can remove an orphan

**Found by** a developer (a model), who repeated the tests on an overloaded machine. It is a bug of the test.

**How it showed.** In `fail_restore_that_lacks_an_object_until_the_loss_is_accepted`, the restore succeeded. With 24 copies on four cores, that happened 12 times in about two minutes.

**Cause.** The test removed the object with the lowest key. In each of those 12 runs, the leader had changed during the first upload, and the bucket had an object of the same size
from the next term. The restore was therefore complete, and rightly exited with 0.

**Fix** (d670fe5). The test removes all objects that exist before the second append. Its assertions are the same. No other cluster test chooses an object by its key.

**Test.** Under the same load, 67 of 67 runs passed.
