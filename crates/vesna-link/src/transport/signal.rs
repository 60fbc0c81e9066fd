//! The link layer's own messages, which travel on a stream of their own.
//!
//! A later version may add kinds of signal, fields at the end of a signal, and options to
//! [`Hello`]. This version skips all three.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use vesna_proto::wire::{DecodeError, Reader};

use crate::congestion::capacity_probe::ProbeReport;
use crate::event::OfflineReason;
use crate::friend::address::{read_socket_address, write_socket_address};
use crate::friend::identity::Secret;
use crate::friend::own_addresses::MAX_ADDRESS_COUNT;

const HELLO: u8 = 0;
const ADDRESSES: u8 = 1;
const PROBE_REPORT: u8 = 2;
const RATE_LIMIT: u8 = 3;
const STREAM_LIMIT: u8 = 4;
const UDP_THROTTLED: u8 = 5;
const PADDING: u8 = 6;
const SERIAL: u8 = 7;
const RESET_REQUEST: u8 = 8;
const RESET_PERMISSION: u8 = 9;

const SECRET_OPTION: u8 = 0;
const THROTTLED_OPTION: u8 = 1;
const PROXIED_OPTION: u8 = 2;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Signal {
    /// Each end's first message: it has chosen this session.
    Hello(Hello),
    /// Where the receiver's packets come from, and where the sender may be reachable.
    Addresses {
        observed: SocketAddr,
        own: Vec<SocketAddr>,
    },
    ProbeReport(ProbeReport),
    /// The receiver's share of the sender's download limit, in bytes per second.
    RateLimit(u32),
    /// How many TCP connections for bulk the sender allows on this link.
    StreamLimit(u8),
    /// Whether the sender finds its UDP throttled. Only the receiver may be able to dial TCP.
    UdpThrottled(bool),
    /// This many bytes for a trial of TCP. The receiver skips it, like any unknown kind.
    Padding(usize),
    /// A serial number, after the sender's clock has jumped ahead.
    Serial(u64),
    /// Asks whether the sender may reset the streams of bulk messages.
    ResetRequest,
    /// Answers [`Self::ResetRequest`], for the rest of the connection.
    ResetPermission,
}

/// The fields up to `instance`, then a list of options: kind (1 byte), length (2), value.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Hello {
    /// The wire versions that the sender speaks.
    pub(crate) versions: RangeInclusive<u8>,
    /// Voids the sender's earlier dials, including those that never arrived.
    pub(crate) sent_serial: u64,
    /// Lets a receiver that lost its state skip the serial numbers that it has used.
    pub(crate) received_serial: u64,
    /// Random for each start of the sender's process.
    pub(crate) instance: u64,
    /// The friendship's permanent secret, from an inviter that still accepts the invite's.
    pub(crate) secret: Option<Secret>,
    /// Whether the sender has found the UDP connection that this one replaces throttled.
    pub(crate) is_udp_throttled: bool,
    /// Whether the sender has a proxy for the receiver, who is then to stop dialing it directly.
    pub(crate) is_proxied: bool,
}

impl Signal {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        match self {
            Self::Hello(hello) => {
                output.extend([HELLO, *hello.versions.start(), *hello.versions.end()]);
                output.extend(hello.sent_serial.to_be_bytes());
                output.extend(hello.received_serial.to_be_bytes());
                output.extend(hello.instance.to_be_bytes());
                let options = [hello.secret.is_some(), hello.is_udp_throttled, hello.is_proxied];
                output.push(options.map(u8::from).iter().sum());
                if let Some(secret) = &hello.secret {
                    output.push(SECRET_OPTION);
                    output.extend((secret.0.len() as u16).to_be_bytes());
                    output.extend(secret.0);
                }
                if hello.is_udp_throttled {
                    output.extend([THROTTLED_OPTION, 0, 0]);
                }
                if hello.is_proxied {
                    output.extend([PROXIED_OPTION, 0, 0]);
                }
            }
            Self::Addresses { observed, own } => {
                output.push(ADDRESSES);
                write_socket_address(&mut output, *observed);
                output.push(own.len() as u8);
                own.iter().for_each(|&address| write_socket_address(&mut output, address));
            }
            Self::ProbeReport(report) => {
                output.push(PROBE_REPORT);
                let fields = [report.probe_index, report.packet_count, report.last_stamp];
                output.extend(fields.map(u16::to_be_bytes).as_flattened());
                output.extend(report.gap_nanos.to_be_bytes());
            }
            Self::StreamLimit(count) => output.extend([STREAM_LIMIT, *count]),
            Self::UdpThrottled(is_throttled) => {
                output.extend([UDP_THROTTLED, u8::from(*is_throttled)])
            }
            Self::Padding(len) => output.resize(*len, PADDING),
            Self::ResetRequest => output.push(RESET_REQUEST),
            Self::ResetPermission => output.push(RESET_PERMISSION),
            Self::Serial(serial) => {
                output.push(SERIAL);
                output.extend(serial.to_be_bytes());
            }
            Self::RateLimit(rate) => {
                output.push(RATE_LIMIT);
                output.extend(rate.to_be_bytes());
            }
        }
        output
    }

    /// Returns `None` for a signal of an unknown kind.
    pub(crate) fn decode(message: &[u8]) -> Result<Option<Self>, DecodeError> {
        let mut reader = Reader::new(message);
        Ok(Some(match reader.read_u8()? {
            HELLO => Self::Hello(Hello::read(&mut reader)?),
            ADDRESSES => {
                let observed = read_socket_address(&mut reader)?;
                let mut own = reader.read_list(read_socket_address)?;
                own.truncate(MAX_ADDRESS_COUNT);
                Self::Addresses { observed, own }
            }
            PROBE_REPORT => Self::ProbeReport(ProbeReport {
                probe_index: reader.read_u16()?,
                packet_count: reader.read_u16()?,
                last_stamp: reader.read_u16()?,
                gap_nanos: reader.read_u32()?,
            }),
            RATE_LIMIT => Self::RateLimit(reader.read_u32()?),
            RESET_REQUEST => Self::ResetRequest,
            RESET_PERMISSION => Self::ResetPermission,
            SERIAL => Self::Serial(reader.read_u64()?),
            STREAM_LIMIT => Self::StreamLimit(reader.read_u8()?),
            UDP_THROTTLED => Self::UdpThrottled(reader.read_u8()? != 0),
            _ => return Ok(None),
        }))
    }
}

impl Hello {
    /// Returns the highest version that both this message and `own_versions` contain.
    pub(crate) fn select_version(
        &self,
        own_versions: &RangeInclusive<u8>,
    ) -> Result<u8, OfflineReason> {
        match *self.versions.end().min(own_versions.end()) {
            version if version < *own_versions.start() => Err(OfflineReason::FriendOutdated),
            version if version < *self.versions.start() => Err(OfflineReason::NodeOutdated),
            version => Ok(version),
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let versions = reader.read_u8()?..=reader.read_u8()?;
        let (sent_serial, received_serial) = (reader.read_u64()?, reader.read_u64()?);
        let (instance, mut secret) = (reader.read_u64()?, None);
        let (mut is_udp_throttled, mut is_proxied) = (false, false);
        for _ in 0..reader.read_u8()? {
            let (kind, len) = (reader.read_u8()?, reader.read_u16()?);
            let mut value = Reader::new(reader.read_slice(len.into())?);
            match kind {
                SECRET_OPTION => secret = Some(Secret(value.read_array()?)),
                THROTTLED_OPTION => is_udp_throttled = true,
                PROXIED_OPTION => is_proxied = true,
                _ => {}
            }
        }
        Ok(Self {
            versions,
            sent_serial,
            received_serial,
            instance,
            secret,
            is_udp_throttled,
            is_proxied,
        })
    }
}
