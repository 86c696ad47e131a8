//! Reads valid frames in arbitrary pieces, followed by arbitrary bytes.

#![no_main]

use kvfence_core::frame::encode_frame;
use kvfence_net::Receiver;
use tokio::io::AsyncWriteExt;

/// A message, its payload, and whether the reader skips the payload.
type TestFrame = (Vec<u8>, Vec<u8>, bool);

async fn read_frames(mut receiver: Receiver, frames: &[TestFrame]) {
    for (index, (message, payload, is_skipped)) in frames.iter().enumerate() {
        let frame = receiver.receive::<Vec<u8>>().await.expect("the frame is valid");
        assert_eq!(
            (frame.request_id, &frame.message, frame.payload_bytes),
            (index as u64, message, payload.len())
        );
        if !is_skipped {
            let mut received = Vec::new();
            receiver.receive_payload(|piece| received.extend_from_slice(piece)).await.unwrap();
            assert_eq!(&received, payload);
        }
    }
    while receiver.receive::<Vec<u8>>().await.is_ok() {}
}

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<TestFrame>, &[u8])| {
    let (piece_bytes, frames, tail) = input;
    let mut stream = Vec::new();
    for (index, (message, payload, _)) in frames.iter().enumerate() {
        encode_frame(&mut stream, index as u64, message, payload.len());
        stream.extend_from_slice(payload);
    }
    stream.extend_from_slice(tail);
    let (reader, mut writer) = tokio::io::duplex(usize::from(piece_bytes % 1024) + 1);
    let write_stream = async move { _ = writer.write_all(&stream).await };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async {
        tokio::join!(write_stream, read_frames(Receiver::new(Box::new(reader)), &frames))
    });
});
