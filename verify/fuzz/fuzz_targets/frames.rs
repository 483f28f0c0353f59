//! A stream of frames with any damage. Nothing may come out but packets that were put in, and those that came before
//! the damage must.

#![no_main]

use becalm_server::fuzz::frame;
use libfuzzer_sys::fuzz_target;

const LIMIT: usize = 4096;

/// Where, how many bytes go, and what comes in their place.
type Splice = (u16, u8, Vec<u8>);

fuzz_target!(|input: (Vec<Vec<u8>>, Vec<Splice>)| {
    let (mut packets, splices) = input;
    packets.retain(|packet| packet.len() <= LIMIT);
    let (mut stream, mut ends) = (Vec::new(), Vec::new());
    for packet in &packets {
        frame::put(&mut stream, packet);
        ends.push(stream.len());
    }
    let mut intact = stream.len();
    for (at, removed, inserted) in splices {
        let at = usize::from(at) % (stream.len() + 1);
        stream.splice(at..stream.len().min(at + usize::from(removed)), inserted);
        intact = intact.min(at);
    }

    let (mut rest, mut taken) = (&stream[..], Vec::new());
    while let Ok(Some(packet)) = frame::take(&mut rest, LIMIT) {
        taken.push(packet.to_vec());
    }
    assert!(taken.starts_with(&packets[..ends.partition_point(|&end| end <= intact)]));
    // The checksum is no signature, so a fuzzer can learn to write a frame. It must then be a whole and true one.
    let mut again = Vec::new();
    taken.iter().for_each(|packet| frame::put(&mut again, packet));
    assert_eq!([&again, rest].concat(), stream);
    assert!(frame::take(&mut rest, LIMIT).is_err() || rest.len() < LIMIT + 12, "it waits for too much");
});
