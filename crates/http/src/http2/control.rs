//! Receives the frames that manage the connection and its streams.

use super::{ConnectionError, Http2Session, Phase, ResponseState, SHUTDOWN_PING, Stream, write_goaway};
use crate::frame::{self, Frame};
use crate::{Malformed, RequestKey, RequestSink};

const MAX_FRAME_SIZE_SETTING: u32 = (1 << 24) - 1;
/// A change of the initial window costs one credit for this many open streams.
const STREAMS_PER_CREDIT: usize = 16;

/// Checks the payload length and the stream ID that the type of `frame` requires.
fn check_frame(frame: &Frame<'_>) -> Result<(), ConnectionError> {
    let (length, is_for_stream) = (frame.payload.len(), frame.stream_id != 0);
    let (has_valid_length, has_valid_stream) = match frame.kind {
        frame::PRIORITY => (length == frame::PRIORITY_BYTES, is_for_stream),
        frame::RST_STREAM => (length == 4, is_for_stream),
        frame::SETTINGS if frame.has_flag(frame::FLAG_ACK) => (length == 0, !is_for_stream),
        frame::SETTINGS => (length.is_multiple_of(6), !is_for_stream),
        frame::PING => (length == 8, !is_for_stream),
        frame::GOAWAY => (length >= 8, !is_for_stream),
        frame::WINDOW_UPDATE => (length == 4, true),
        frame::PUSH_PROMISE | frame::CONTINUATION => (true, false),
        _ => (true, true),
    };
    match (has_valid_length, has_valid_stream) {
        (_, false) => Err(Malformed("a frame's type is not allowed on its stream").into()),
        (false, _) => {
            Err(ConnectionError::new(frame::FRAME_SIZE_ERROR, "a frame's length does not fit its type"))
        }
        _ => Ok(()),
    }
}

fn check_window(window_bytes: i64) -> Result<(), ConnectionError> {
    if window_bytes > frame::MAX_WINDOW_BYTES.into() {
        return Err(ConnectionError::new(frame::FLOW_CONTROL_ERROR, "a window exceeds 2^31 - 1 bytes"));
    }
    Ok(())
}

/// Resumes a blocked response. If only the connection lacks credit, its next send
/// puts it into `blocked_ids`.
fn resume_stream(key: RequestKey, stream: &mut Stream, sink: &mut impl RequestSink) {
    if std::mem::take(&mut stream.is_blocked) && stream.response == ResponseState::Sending {
        sink.resume_response(key);
    }
}

impl Http2Session {
    pub(super) fn receive_control(
        &mut self,
        frame: &Frame<'_>,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        check_frame(frame)?;
        let is_acknowledgement = frame.has_flag(frame::FLAG_ACK);
        match frame.kind {
            frame::WINDOW_UPDATE if frame.stream_id == 0 => return self.grow_connection_window(frame, sink),
            frame::WINDOW_UPDATE => return self.grow_stream_window(frame, output, sink),
            frame::RST_STREAM => return self.receive_reset(frame.stream_id, sink),
            frame::SETTINGS if !is_acknowledgement => self.receive_settings(frame, output, sink)?,
            frame::PING if !is_acknowledgement => {
                frame::write_frame(output, frame::PING, frame::FLAG_ACK, 0, frame.payload);
            }
            frame::PING if self.phase == Phase::Announced && frame.payload == SHUTDOWN_PING => {
                self.phase = Phase::Closing;
                write_goaway(output, self.last_accepted_id, frame::NO_ERROR, "");
            }
            frame::PRIORITY if frame.get_first_word()? == frame.stream_id => {
                return Err(Malformed("a stream depends on itself").into());
            }
            // After GOAWAY the client closes the connection itself, and unknown types must be ignored.
            _ => {}
        }
        self.spend_credit(1)
    }

    fn receive_reset(&mut self, stream_id: u32, sink: &mut impl RequestSink) -> Result<(), ConnectionError> {
        let Some(key) = self.find_used_stream(stream_id)? else { return self.spend_credit(1) };
        let response = self.remove_stream(key).response;
        if response != ResponseState::Ended {
            sink.cancel_request(key);
        }
        self.spend_credit(usize::from(response == ResponseState::Unanswered))
    }

    fn receive_settings(
        &mut self,
        frame: &Frame<'_>,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        self.has_settings = true;
        let mut window_bytes = self.initial_stream_window_bytes;
        for (identifier, value) in frame.iter_settings() {
            match identifier {
                frame::SETTINGS_HEADER_TABLE_SIZE => self.encoder.limit_table_size(value as usize),
                frame::SETTINGS_ENABLE_PUSH if value > 1 => {
                    return Err(Malformed("SETTINGS_ENABLE_PUSH must be 0 or 1").into());
                }
                frame::SETTINGS_INITIAL_WINDOW_SIZE => {
                    window_bytes = value.into();
                    check_window(window_bytes)?;
                }
                frame::SETTINGS_MAX_FRAME_SIZE
                    if !(frame::MAX_PAYLOAD_BYTES as u32..=MAX_FRAME_SIZE_SETTING).contains(&value) =>
                {
                    return Err(Malformed("SETTINGS_MAX_FRAME_SIZE is out of range").into());
                }
                _ => {}
            }
        }
        frame::write_frame(output, frame::SETTINGS, frame::FLAG_ACK, 0, &[]);
        let increase = window_bytes - std::mem::replace(&mut self.initial_stream_window_bytes, window_bytes);
        if increase == 0 {
            return Ok(());
        }
        self.blocked_ids.clear();
        for (key, stream) in &mut self.streams {
            stream.send_window_bytes += increase;
            check_window(stream.send_window_bytes)?;
            resume_stream(key, stream, sink);
        }
        self.spend_credit(self.streams.capacity() / STREAMS_PER_CREDIT)
    }

    fn grow_connection_window(
        &mut self,
        frame: &Frame<'_>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        let increment = frame.get_first_word()?;
        if increment == 0 {
            return Err(Malformed("a window increment is zero").into());
        }
        self.send_window_bytes += i64::from(increment);
        check_window(self.send_window_bytes)?;
        let blocked_ids = std::mem::take(&mut self.blocked_ids);
        let mut keys: Vec<_> =
            blocked_ids.into_iter().filter_map(|stream_id| self.find_key(stream_id)).collect();
        // The first response can use the whole increment, so the one that has waited longest goes first.
        keys.sort_by_key(|&key| self.streams[key].send_number);
        keys.into_iter().for_each(|key| resume_stream(key, &mut self.streams[key], sink));
        Ok(())
    }

    fn grow_stream_window(
        &mut self,
        frame: &Frame<'_>,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        let increment = frame.get_first_word()?;
        let Some(key) = self.find_used_stream(frame.stream_id)? else { return Ok(()) };
        let stream = &mut self.streams[key];
        let was_exhausted = stream.send_window_bytes <= 0;
        stream.send_window_bytes += i64::from(increment);
        if increment == 0 {
            return self.fail_stream(key, frame::PROTOCOL_ERROR, output, sink);
        } else if check_window(stream.send_window_bytes).is_err() {
            return self.fail_stream(key, frame::FLOW_CONTROL_ERROR, output, sink);
        } else if was_exhausted && stream.send_window_bytes > 0 {
            resume_stream(key, stream, sink);
        }
        Ok(())
    }
}
