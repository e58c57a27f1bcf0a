//! One node's workers and background tasks, over an abstract disk, network and clock.
