//! Fixed bytes of every format and key derivation. A change here breaks friendships or old nodes.

use std::net::SocketAddr;

use crate::congestion::capacity_probe::ProbeReport;
use crate::congestion::delay::Trailer;
use crate::friend::beacon::{BeaconKeys, open_pairing_beacon};
use crate::friend::identity::{Fingerprint, InviteKey, Secret};
use crate::transport::quic::envelope::{Envelope, Sealer};
use crate::transport::quic::framing::Decoder;
use crate::transport::quic::mask::{MaskKeys, SealKeys};
use crate::transport::signal::{Hello, Signal};
use crate::{Friend, Identity, Invite};

fn create_secret() -> Secret {
    Secret(std::array::from_fn(|index| index as u8))
}

fn create_addresses() -> [SocketAddr; 2] {
    ["192.0.2.7:4710", "[2001:db8::7]:4711"].map(|text| text.parse().unwrap())
}

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

#[test]
fn identity_has_a_fixed_fingerprint_and_safety_number() {
    let identity: Identity = serde_json::from_value("07".repeat(32).into()).unwrap();
    let fingerprint = identity.get_fingerprint();
    assert_eq!(hex::encode(fingerprint.0), "f13b2ab2391920520585d66bf8483b05");
    assert_eq!(
        fingerprint.format_safety_number(Fingerprint([1; 16])),
        "43009 43009 43009 43009 12305 35321 20869 71384"
    );
}

#[test]
fn record_of_release_0_1_is_stored_unchanged() {
    let stored = serde_json::json!({
        "link": "ab".repeat(vesna_proto::LinkId::LEN),
        "addresses": ["radio.example:4710"],
        "learned_addresses": ["192.0.2.7:4710"],
        "is_inviter": true,
        "fingerprint": "01".repeat(16),
        "secret": "02".repeat(16),
        "invite_secret": null,
        "invite_expiry_time": null,
        "sent_serial": 3,
        "received_serial": 4,
        "received_beacon_serial": 5,
    });
    let friend: Friend = serde_json::from_value(stored.clone()).unwrap();
    assert_eq!(serde_json::to_value(friend).unwrap(), stored);
}

/// Release fb2d487 wrote this record after the friend had restored a backup.
#[test]
fn record_of_release_fb2d487_keeps_the_epoch_before_a_restore_open() {
    let text = include_str!("../../../tests/fixtures/fb2d487-friend.json");
    let stored: serde_json::Value = serde_json::from_str(text).unwrap();
    let [previous, highest] =
        ["previous_epoch_serial", "received_serial"].map(|key| stored[key].as_u64().unwrap());
    let mut friend: Friend = serde_json::from_str(text).unwrap();
    assert_eq!(serde_json::to_value(&friend).unwrap(), stored);
    let now_us = previous + 86_400_000_000;
    friend.resume_serials(now_us);
    let friend: Friend = serde_json::from_value(serde_json::to_value(friend).unwrap()).unwrap();
    let serials = [previous, now_us, highest, highest + 1];
    assert_eq!(
        serials.map(|serial| friend.is_new_serial(serial, now_us)),
        [false, true, false, true]
    );
}

#[test]
fn invite_has_a_fixed_code_and_secret() {
    let addresses = ["192.0.2.7:4710", "a.example:1"].map(|text| text.parse().unwrap()).to_vec();
    let public_key = InviteKey([3; 32]).compute_public_key();
    let invite = Invite::new(Fingerprint([1; 16]), public_key, 1_800_000_000, addresses);
    let code = "kqmjrgdhyy023cwvvj2kyy25vr92m48cnh57z7m7vmkeh0ahzpkcszp1\
        9mjdp2n2tmcms9cdz07941tjew03v1c2znqy0kyc7d0cfe4eb2yhnnbm\
        cdh01a3407zeasdqk9h2zy4r";
    assert_eq!((invite.to_string().as_str(), code.parse()), (code, Ok(invite.clone())));
    assert_eq!(hex::encode(invite.derive_secret().0), "f08930e27ca44ebbe97e789342fc1ff8");
}

#[test]
fn signals_have_fixed_bytes() {
    let [first, second] = create_addresses();
    let secret = Some(create_secret());
    let hello = Signal::Hello(Hello {
        versions: 2..=3,
        sent_serial: 4,
        received_serial: 5,
        instance: 6,
        is_udp_throttled: false,
        is_proxied: false,
        secret,
    });
    let report = ProbeReport { probe_index: 1, packet_count: 2, last_stamp: 3, gap_nanos: 4 };
    for (signal, text) in [
        (
            hello.clone(),
            "00 02 03 0000000000000004 0000000000000005 0000000000000006 01 \
             00 0010 000102030405060708090a0b0c0d0e0f",
        ),
        (
            Signal::Addresses { observed: first, own: vec![second] },
            "01 04 c0000207 1266 01 06 20010db8000000000000000000000007 1267",
        ),
        (Signal::ProbeReport(report), "02 0001 0002 0003 00000004"),
        (Signal::RateLimit(1000), "03 000003e8"),
        (Signal::UdpThrottled(true), "05 01"),
        (Signal::Serial(2), "07 0000000000000002"),
        (Signal::ResetRequest, "08"),
        (Signal::ResetPermission, "09"),
    ] {
        assert_eq!(signal.encode(), decode_hex(text));
        assert_eq!(Signal::decode(&decode_hex(text)), Ok(Some(signal)));
    }
    let with_unknown_option = "00 02 03 0000000000000004 0000000000000005 0000000000000006 02 63 0001 ff \
                               00 0010 000102030405060708090a0b0c0d0e0f";
    assert_eq!(Signal::decode(&decode_hex(with_unknown_option)), Ok(Some(hello)));
}

#[test]
fn stream_has_a_big_endian_length_before_each_message() {
    let mut messages = Vec::new();
    Decoder::default().decode(&[0, 2, 7, 8], &mut |message| messages.push(message)).unwrap();
    assert_eq!(messages, [[7, 8]]);
}

#[test]
fn sealed_datagram_opens_to_a_fixed_envelope() {
    let (keys, mut plaintext) = (SealKeys::new(&create_secret(), false), Vec::new());
    keys.open(&decode_hex("611830d3641a68f94a690dcc2ef5644063b6b2648fdcd4f4ed3bc4d1acd9821f029653704e542baf5c282884"), &mut plaintext).unwrap();
    assert_eq!(plaintext, decode_hex("02 02 0000000000000009 0001 0002 0000"));
    let Ok(Envelope::Probe { serial: 9, probe }) = Envelope::decode(&plaintext) else { panic!() };
    assert_eq!((probe.probe_index, probe.packet_count), (1, 2));

    let mut sealer = Sealer::new(keys, 9, false);
    let halves =
        ["02 00 0000000000000009 05 01 0001 cc 00", "02 00 0000000000000009 05 00 0002 aabb"];
    let datagrams = halves.map(|text| match Envelope::decode(&decode_hex(text)) {
        Ok(Envelope::Handshake(packet)) if sealer.is_addressee(&packet) => {
            sealer.reassemble(packet.fragment).map(|(datagram, _)| datagram)
        }
        _ => panic!("{text} is not a fragment of the dialer"),
    });
    assert_eq!(datagrams, [None, Some(vec![0xaa, 0xbb, 0xcc])]);
}

#[test]
fn masked_datagram_has_fixed_bytes() {
    let (packet, mut datagram) = ([0x40; 20], Vec::new());
    let trailer = Trailer { send_stamp: 1, echo_stamp: 2, echo_delay: 3 };
    MaskKeys::new(&create_secret(), true, 9).mask(&packet, trailer, 4, &mut datagram);
    assert_eq!(
        hex::encode(&datagram),
        "1fde61230040404040404040404040404040214e148b1163c6dca14ac444e4427d13"
    );
    let unmasked = MaskKeys::new(&create_secret(), false, 9).unmask(&mut datagram);
    assert_eq!(unmasked, Some((&packet[..], trailer)));
}

#[test]
fn beacons_have_fixed_bytes() {
    let addresses = create_addresses();
    let beacon = BeaconKeys::new(&create_secret(), true).seal(9, &addresses);
    assert_eq!(
        hex::encode(beacon),
        "3ac4ad11149bc83b68ad52555883f3c10ef02db3a13f919ab0386884\
        34cc1444cf536848cac9839088fb7288004e35e3315965098de088"
    );

    let beacon = decode_hex(
        "01b27d045be8a8539fa8fdee3c2cbb3ab0b5d28048e94719ab35fda4\
        7b859c6b8ad21e4826f8fd88cb68b3b1baaa6bf20b08cb9d084cc3",
    )
    .try_into()
    .unwrap();
    let key = InviteKey([3; 32]);
    let (secret, opened) = open_pairing_beacon(&key, &key.compute_public_key(), &beacon).unwrap();
    assert_eq!(
        (hex::encode(secret.0).as_str(), &opened[..]),
        ("35cc56451400e36bfb27c1136e99fe03", &addresses[..1])
    );
}
