//! Seeded fuzzing of the decoders that a friend's bytes reach.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::congestion::capacity_probe::{ProbeReceiver, ProbeReport, ProbeSender};
use crate::congestion::delay::{DelayMeter, Departure, Trailer};
use crate::friend::identity::Secret;
use crate::friend::invite::Invite;
use crate::transport::quic::envelope::{Envelope, Sealer};
use crate::transport::quic::framing::Decoder;
use crate::transport::quic::mask::SealKeys;
use crate::transport::signal::Signal;

const ROUND_COUNT: usize = 100_000;

/// Small values are frequent, since those are the valid tags and lengths.
fn generate_bytes(rng: &mut StdRng) -> Vec<u8> {
    let len = rng.random_range(0..80);
    (0..len).map(|_| rng.random::<u8>() >> [0, 5, 7][rng.random_range(0..3)]).collect()
}

#[test]
fn decoded_signals_survive_encoding() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut valid_count = 0;
    for _ in 0..ROUND_COUNT {
        let bytes = generate_bytes(&mut rng);
        if let Ok(Some(signal)) = Signal::decode(&bytes) {
            assert_eq!(Signal::decode(&signal.encode()), Ok(Some(signal)));
            valid_count += 1;
        }
    }
    assert!(valid_count > 100);
}

#[test]
fn envelopes_of_any_content_are_handled() {
    let (mut rng, now) = (StdRng::seed_from_u64(2), Instant::now());
    let mut sealer = Sealer::new(SealKeys::new(&Secret([0; 16]), true), 1, true);
    let (mut probes, delays) = (ProbeReceiver::default(), DelayMeter::new(now));
    for round in 0..ROUND_COUNT {
        let (bytes, time) = (generate_bytes(&mut rng), now + Duration::from_millis(round as u64));
        match Envelope::decode(&bytes) {
            Ok(Envelope::Handshake(packet)) => drop(sealer.reassemble(packet.fragment)),
            Ok(Envelope::Probe { probe, .. }) => _ = probes.handle_probe(time, probe, [0; 8]),
            Err(_) => {}
        }
        probes.poll_report(time, &delays);
    }
}

#[test]
fn any_feedback_gives_a_positive_finite_rate() {
    let (mut rng, mut time) = (StdRng::seed_from_u64(3), Instant::now());
    let (mut delays, mut probes) = (DelayMeter::new(time), ProbeSender::default());
    for _ in 0..ROUND_COUNT {
        time += Duration::from_micros(rng.random_range(0..100_000));
        let stamp = delays
            .record_departure(Departure {
                time,
                link_bytes: 0,
                node_bytes: 0,
                burst_delay: 0.0,
                lead_delay: 0.0,
            })
            .send_stamp;
        let echo_stamp = if rng.random() { stamp } else { rng.random() };
        let trailer = Trailer { send_stamp: rng.random(), echo_stamp, echo_delay: rng.random() };
        delays.record_arrival(time, trailer);
        let report = ProbeReport {
            probe_index: probes.start(stamp, 1260, 1e6, f64::INFINITY).probe_index,
            packet_count: rng.random::<u16>() >> rng.random_range(0..16),
            last_stamp: rng.random(),
            gap_nanos: rng.random::<u32>() >> rng.random_range(0..32),
        };
        let result = probes.handle_report(report, &delays);
        assert!(result.is_none_or(|result| result.rate.is_finite() && result.rate > 0.0));
    }
}

#[test]
fn streams_never_deliver_more_than_they_receive() {
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..ROUND_COUNT {
        let (bytes, mut delivered_len) = (generate_bytes(&mut rng), 0);
        let mut deliver = |message: Vec<u8>| delivered_len += 2 + message.len();
        let _ = Decoder::default().decode(&bytes, &mut deliver);
        assert!(delivered_len <= bytes.len());
    }
}

#[test]
fn invites_with_a_valid_checksum_decode_to_valid_invites() {
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..ROUND_COUNT {
        if let Ok(invite) = Invite::decode(&generate_bytes(&mut rng)) {
            assert_eq!(invite.to_string().parse(), Ok(invite));
        }
    }
}
