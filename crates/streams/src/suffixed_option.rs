//! The encoding of an optional structure that has gained a field. Without that field, it equals the encoding of an
//! `Option`, which earlier rows have.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A structure with a field that its own encoding skips.
pub(crate) trait Suffixed: Serialize + DeserializeOwned {
    type Suffix: Serialize + DeserializeOwned;

    /// Returns the field, unless it has its default value.
    fn get_suffix(&self) -> Option<Self::Suffix>;

    fn set_suffix(&mut self, suffix: Self::Suffix);
}

#[derive(Serialize, Deserialize)]
enum StoredOption<T, Suffix> {
    Absent,
    WithoutSuffix(T),
    WithSuffix(T, Suffix),
}

pub(crate) fn serialize<T: Suffixed, S: Serializer>(
    option: &Option<T>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let stored_option = option.as_ref().map_or(StoredOption::Absent, |value| match value.get_suffix() {
        None => StoredOption::WithoutSuffix(value),
        Some(suffix) => StoredOption::WithSuffix(value, suffix),
    });
    stored_option.serialize(serializer)
}

pub(crate) fn deserialize<'de, T: Suffixed, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(match StoredOption::<T, T::Suffix>::deserialize(deserializer)? {
        StoredOption::Absent => None,
        StoredOption::WithoutSuffix(value) => Some(value),
        StoredOption::WithSuffix(mut value, suffix) => {
            value.set_suffix(suffix);
            Some(value)
        }
    })
}
