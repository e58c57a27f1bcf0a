//! The body of a `PATCH`, and the attributes in a run's descriptor.

#![no_main]

use tailwater_gateway::apply_patch;
use tailwater_streams::StreamDescriptor;
use tailwater_types::RunAttributes;

const ATTRIBUTES: &str = r#"{"a":{"b":[1,null]},"c":"d"}"#;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for body in [input.to_vec(), [br#"{"attributes":{"a":"#, input, b"}}"].concat()] {
        if let Some(attributes) = apply_patch(ATTRIBUTES, &body) {
            assert_eq!(
                apply_patch(&attributes, &body).as_ref(),
                Some(&attributes),
                "a repetition changes nothing"
            );
            assert_eq!(
                apply_patch(&attributes, br#"{"attributes":{}}"#),
                Some(attributes),
                "the result is canonical"
            );
        }
    }
    let (earlier, later) = input.split_at(input.len() / 2);
    let mut descriptor = earlier.to_vec();
    RunAttributes::join_descriptors(&mut descriptor, later);
    if let Ok(expected) = StreamDescriptor::decode(later) {
        let attributes =
            expected.attributes.clone().or(RunAttributes::split_descriptor(earlier).0.map(Box::new));
        assert_eq!(
            StreamDescriptor::decode(&descriptor).unwrap(),
            StreamDescriptor { attributes, ..expected }
        );
    }
});
