//! Encodes a record as its differences from an earlier one.
//!
//! A record without its body is a *skeleton*. A template holds a skeleton and the positions of its *fields*: the varints
//! that have changed before. A block has two sections, because their bytes have different statistics. The first has one
//! instruction for each record, and the second has the bodies:
//!
//! | Instruction | Followed by | In the second section |
//! |---|---|---|
//! | 0 | A length | The whole record |
//! | 1 | A handle, the members of the [`Template`] that it now names, and a difference for each field | The body |
//! | A handle plus 2 | A difference for each field | The body |

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::codec;

use crate::records::Record;

/// The most templates of one connection.
pub const MAX_TEMPLATE_COUNT: usize = 8192;
/// A record with a longer skeleton uses no template.
const MAX_SKELETON_BYTES: usize = u8::MAX as usize;
const MAX_FIELD_COUNT: usize = 16;
const MAX_VARINT_BYTES: usize = 10;

const LITERAL_INSTRUCTION: u64 = 0;
const DEFINE_INSTRUCTION: u64 = 1;
const FIRST_HANDLE_INSTRUCTION: u64 = 2;

#[inline]
fn push_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Accepts only the output of [`push_varint`], so that a value determines its bytes. Postcard accepts more.
#[inline]
fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for (index, &byte) in input.iter().take(MAX_VARINT_BYTES).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            let is_canonical = index == 0 || (byte != 0 && (index + 1 < MAX_VARINT_BYTES || byte == 1));
            return is_canonical.then_some(value);
        }
    }
    None
}

/// Iterates over the parts of `skeleton` that end with a byte below 0x80, as every varint does.
fn split_tokens(skeleton: &[u8]) -> impl Iterator<Item = &[u8]> {
    skeleton.split_inclusive(|&byte| byte < 0x80)
}

/// The two parts of a block.
pub(crate) struct Sections {
    pub instructions: Vec<u8>,
    pub bodies: Vec<u8>,
}

impl Sections {
    pub fn with_capacity(message_bytes: usize) -> Self {
        Self {
            instructions: Vec::with_capacity(message_bytes / 8),
            bodies: Vec::with_capacity(message_bytes),
        }
    }
}

/// Where a body belongs in its skeleton.
#[derive(Clone, Copy, PartialEq, Eq)]
struct BodyPosition {
    offset: usize,
    length: u64,
}

#[derive(Default)]
struct Template {
    /// For each field, its distance from the end of the previous one.
    gaps: SmallVec<[u8; MAX_FIELD_COUNT]>,
    /// The index of the field that is the length of the body, which follows it.
    body_field_index: Option<u8>,
    /// That of the last record.
    skeleton: Vec<u8>,
}

impl Template {
    /// Appends the differences of the fields. Fails, after any output, if other bytes of `skeleton` differ.
    #[inline]
    fn write_differences(
        &self,
        skeleton: &[u8],
        body: Option<BodyPosition>,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut previous, mut current, mut decoded_body) = (&self.skeleton[..], skeleton, None);
        for (index, &gap) in self.gaps.iter().enumerate() {
            current = current.strip_prefix(previous.split_off(..usize::from(gap))?)?;
            let value = take_varint(&mut current)?;
            let difference = value.wrapping_sub(take_varint(&mut previous)?) as i64;
            push_varint((difference << 1 ^ difference >> 63) as u64, output);
            if self.body_field_index == Some(index as u8) {
                decoded_body = Some(BodyPosition { offset: skeleton.len() - current.len(), length: value });
            }
        }
        (previous == current && decoded_body == body).then_some(())
    }

    /// Reverses [`Self::write_differences`]: appends the record to `output`, and keeps its skeleton.
    #[inline]
    fn write_record(
        &mut self,
        instructions: &mut &[u8],
        bodies: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut previous, start_offset) = (&self.skeleton[..], output.len());
        let mut body_range = start_offset..start_offset;
        for (index, &gap) in self.gaps.iter().enumerate() {
            output.extend_from_slice(previous.split_off(..usize::from(gap))?);
            let zigzag = take_varint(instructions)?;
            let value = take_varint(&mut previous)?.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            push_varint(value, output);
            if self.body_field_index == Some(index as u8) {
                let body_offset = output.len();
                output.extend_from_slice(bodies.split_off(..usize::try_from(value).ok()?)?);
                body_range = body_offset..output.len();
            }
        }
        output.extend_from_slice(previous);
        self.skeleton.clear();
        self.skeleton.extend_from_slice(&output[start_offset..body_range.start]);
        self.skeleton.extend_from_slice(&output[body_range.end..]);
        Some(())
    }

    /// Returns a template for `skeleton`. Its fields are those of this one, the tokens that differ, and the length of the body.
    fn extend_fields(&self, skeleton: &[u8], body: Option<BodyPosition>) -> Option<Self> {
        let mut template = Self { skeleton: skeleton.to_vec(), ..Self::default() };
        let (mut previous_tokens, mut previous_gaps) = (split_tokens(&self.skeleton), &self.gaps[..]);
        let (mut previous_gap, mut gap, mut end_offset) = (0, 0, 0);
        for token in split_tokens(skeleton) {
            let previous_token = previous_tokens.next()?;
            let was_field =
                previous_gaps.first().is_some_and(|&expected| usize::from(expected) == previous_gap);
            previous_gap += previous_token.len();
            if was_field {
                (previous_gap, previous_gaps) = (0, &previous_gaps[1..]);
            }
            end_offset += token.len();
            let is_body_length = body.is_some_and(|body| body.offset == end_offset);
            if is_body_length {
                template.body_field_index = Some(template.gaps.len() as u8);
            }
            if was_field || is_body_length || token != previous_token {
                take_varint(&mut &*token).filter(|_| template.gaps.len() < MAX_FIELD_COUNT)?;
                template.gaps.push(std::mem::take(&mut gap) as u8);
            } else {
                gap += token.len();
            }
        }
        previous_tokens.next().is_none().then_some(template)
    }

    /// Makes this a template whose only field is the length of the body.
    fn reset_fields(&mut self, skeleton: &[u8], body: Option<BodyPosition>) {
        let count_varint_bytes = |value: u64| value.max(1).ilog2() as usize / 7 + 1;
        self.gaps.clear();
        self.gaps.extend(body.map(|body| body.offset.saturating_sub(count_varint_bytes(body.length)) as u8));
        self.body_field_index = body.map(|_| 0);
        skeleton.clone_into(&mut self.skeleton);
    }
}

/// The sender's templates. When all handles are in use, it replaces the one that it has assigned first.
#[derive(Default)]
pub(crate) struct TemplateEncoder {
    handles: FxHashMap<u64, u16>,
    /// Each template with its key, indexed by handle.
    templates: Vec<(u64, Template)>,
    next_replaced_handle: usize,
    skeleton_buffer: Vec<u8>,
}

impl TemplateEncoder {
    pub fn encode_record(&mut self, record: Record<'_>, max_template_count: usize, sections: &mut Sections) {
        let start_offset = sections.instructions.len();
        let body = self.write_instruction(record, max_template_count, &mut sections.instructions);
        if body.is_none() {
            sections.instructions.truncate(start_offset);
            push_varint(LITERAL_INSTRUCTION, &mut sections.instructions);
            push_varint(record.bytes.len() as u64, &mut sections.instructions);
        }
        sections.bodies.extend_from_slice(body.unwrap_or(record.bytes));
    }

    /// Returns the body, or `None` if no template can describe `record`.
    fn write_instruction<'a>(
        &mut self,
        record: Record<'a>,
        max_template_count: usize,
        output: &mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let Record { bytes, key, body } = record;
        let body_bytes = body.unwrap_or(&bytes[..0]);
        if bytes.len() - body_bytes.len() > MAX_SKELETON_BYTES {
            return None;
        }
        let offset = body_bytes.as_ptr().addr() - bytes.as_ptr().addr();
        let body = body.map(|body| BodyPosition { offset, length: body.len() as u64 });
        let known_handle = self.handles.get(&key).map(|&handle| usize::from(handle));
        let handle = known_handle.unwrap_or_else(|| self.assign_handle(key, max_template_count));
        let (template, skeleton) = (&mut self.templates[handle].1, &mut self.skeleton_buffer);
        bytes[..offset].clone_into(skeleton);
        skeleton.extend_from_slice(&bytes[offset + body_bytes.len()..]);

        let start_offset = output.len();
        push_varint(FIRST_HANDLE_INSTRUCTION + handle as u64, output);
        if known_handle.is_some() && template.write_differences(skeleton, body, output).is_some() {
            template.skeleton.clone_from(skeleton);
            return Some(body_bytes);
        }
        match known_handle.and_then(|_| template.extend_fields(skeleton, body)) {
            Some(extended_template) => *template = extended_template,
            None => template.reset_fields(skeleton, body),
        }
        output.truncate(start_offset);
        codec::encode_into(&(DEFINE_INSTRUCTION, handle, &template.gaps, template.body_field_index), output);
        push_varint(skeleton.len() as u64, output);
        output.extend_from_slice(skeleton);
        if template.write_differences(skeleton, body, output).is_none() {
            // The receiver does not get this definition.
            self.handles.remove(&key);
            return None;
        }
        Some(body_bytes)
    }

    fn assign_handle(&mut self, key: u64, max_template_count: usize) -> usize {
        let mut handle = self.templates.len();
        if handle < max_template_count {
            self.templates.push((key, Template::default()));
        } else {
            handle = self.next_replaced_handle;
            self.next_replaced_handle = (handle + 1) % self.templates.len();
            self.handles.remove(&std::mem::replace(&mut self.templates[handle].0, key));
        }
        self.handles.insert(key, handle as u16);
        handle
    }
}

/// The receiver's templates, indexed by handle.
#[derive(Default)]
pub(crate) struct TemplateDecoder(Vec<Template>);

impl TemplateDecoder {
    /// Returns the records of the length-prefixed instructions and the bodies in `sections`, if they are valid and
    /// have at most `max_bytes`.
    pub fn decode_sections(&mut self, mut sections: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
        let mut instructions: &[u8] = codec::decode_next(&mut sections).ok()?;
        let mut bodies = sections;
        let mut output = Vec::with_capacity(max_bytes.min(bodies.len() + 6 * instructions.len()));
        while !instructions.is_empty() && output.len() <= max_bytes {
            let handle = match take_varint(&mut instructions)? {
                LITERAL_INSTRUCTION => {
                    let length = usize::try_from(take_varint(&mut instructions)?).ok()?;
                    output.extend_from_slice(bodies.split_off(..length)?);
                    continue;
                }
                DEFINE_INSTRUCTION => self.define_template(&mut instructions)?,
                instruction => usize::try_from(instruction - FIRST_HANDLE_INSTRUCTION).ok()?,
            };
            self.0.get_mut(handle)?.write_record(&mut instructions, &mut bodies, &mut output)?;
        }
        (bodies.is_empty() && output.len() <= max_bytes).then_some(output)
    }

    fn define_template(&mut self, instructions: &mut &[u8]) -> Option<usize> {
        let (handle, gaps, body_field_index, skeleton): (usize, &[u8], _, &[u8]) =
            codec::decode_next(instructions).ok()?;
        if handle >= MAX_TEMPLATE_COUNT || gaps.len() > MAX_FIELD_COUNT || skeleton.len() > MAX_SKELETON_BYTES
        {
            return None;
        }
        self.0.resize_with(self.0.len().max(handle + 1), Template::default);
        let template = &mut self.0[handle];
        (template.gaps, template.body_field_index) = (gaps.into(), body_field_index);
        skeleton.clone_into(&mut template.skeleton);
        Some(handle)
    }
}
