//! Positions in Raft terms, logs, streams and wall-clock time.
//!
//! Each is a distinct type that is encoded and formatted as its `u64`. A distance is a plain `u64`:
//! `position + distance` is a position, and `position - position` is a distance.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! define_position {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[repr(transparent)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// The smallest value.
            pub const ZERO: Self = Self(0);
            /// The largest value.
            pub const MAX: Self = Self(u64::MAX);

            /// Returns `self + distance`, or `None` on overflow.
            #[inline]
            pub fn checked_add(self, distance: u64) -> Option<Self> {
                self.0.checked_add(distance).map(Self)
            }

            /// Returns `self - distance`, or `None` on underflow.
            #[inline]
            pub fn checked_sub(self, distance: u64) -> Option<Self> {
                self.0.checked_sub(distance).map(Self)
            }

            /// Returns `self + distance`, or [`Self::MAX`] on overflow.
            #[inline]
            pub fn saturating_add(self, distance: u64) -> Self {
                Self(self.0.saturating_add(distance))
            }

            /// Returns `self - distance`, or [`Self::ZERO`] on underflow.
            #[inline]
            pub fn saturating_sub(self, distance: u64) -> Self {
                Self(self.0.saturating_sub(distance))
            }

            /// Returns `self - origin`, or `None` if `origin` is greater.
            #[inline]
            pub fn checked_distance_from(self, origin: Self) -> Option<u64> {
                self.0.checked_sub(origin.0)
            }

            /// Returns `self - origin`, or zero if `origin` is greater.
            #[inline]
            pub fn saturating_distance_from(self, origin: Self) -> u64 {
                self.0.saturating_sub(origin.0)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            #[inline]
            fn add(self, distance: u64) -> Self {
                Self(self.0 + distance)
            }
        }

        impl AddAssign<u64> for $name {
            #[inline]
            fn add_assign(&mut self, distance: u64) {
                self.0 += distance;
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            #[inline]
            fn sub(self, distance: u64) -> Self {
                Self(self.0 - distance)
            }
        }

        impl Sub for $name {
            type Output = u64;

            #[inline]
            fn sub(self, origin: Self) -> u64 {
                self.0 - origin.0
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }
    };
}

define_position!(
    /// A Raft term.
    Term
);
define_position!(
    /// Index of a Raft log entry. The first entry has index 1. Distances count entries.
    LogIndex
);
define_position!(
    /// Byte position in a stream. Distances count bytes.
    StreamOffset
);
define_position!(
    /// Wall-clock time in milliseconds since the Unix epoch. Distances count milliseconds.
    UnixMillis
);

impl LogIndex {
    /// Iterates over the indexes from `self` through `last_index`.
    pub fn iter_through(self, last_index: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=last_index.0).map(Self)
    }
}

impl UnixMillis {
    /// Returns the time that is `duration` after the Unix epoch, rounded down.
    #[inline]
    pub fn from_duration(duration: Duration) -> Self {
        Self(duration.as_millis() as u64)
    }

    /// Returns the duration since the Unix epoch.
    #[inline]
    pub fn to_duration(self) -> Duration {
        Duration::from_millis(self.0)
    }

    /// Returns the duration between `self` and `other`, in either order.
    pub fn abs_diff(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }
}
