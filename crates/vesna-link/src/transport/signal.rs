//! The link layer's own messages, which travel on a stream of their own.

use std::net::SocketAddr;

use crate::codec::{Reader, write_socket_address};
use crate::congestion::capacity_probe::ProbeReport;
use crate::friend::identity::Secret;

/// The most addresses that a node advertises, and that it remembers for a friend.
pub(crate) const MAX_ADDRESS_COUNT: usize = 6;

const HELLO: u8 = 0;
const ADDRESSES: u8 = 1;
const PROBE_REPORT: u8 = 2;
const RATE_LIMIT: u8 = 3;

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
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hello {
    /// Voids the sender's earlier dials, including those that never arrived.
    pub(crate) sent_serial: u64,
    /// Lets a receiver that lost its state skip the serial numbers that it has used.
    pub(crate) received_serial: u64,
    /// The friendship's permanent secret, from an inviter that still accepts the invite's.
    pub(crate) secret: Option<Secret>,
}

impl Signal {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        match self {
            Self::Hello(hello) => {
                output.push(HELLO);
                output.extend(hello.sent_serial.to_le_bytes());
                output.extend(hello.received_serial.to_le_bytes());
                output.extend(hello.secret.iter().flat_map(|secret| secret.0));
            }
            Self::Addresses { observed, own } => {
                output.push(ADDRESSES);
                for &address in [observed].into_iter().chain(own) {
                    write_socket_address(&mut output, address);
                }
            }
            Self::ProbeReport(report) => {
                output.push(PROBE_REPORT);
                let fields = [report.probe_index, report.packet_count, report.last_stamp];
                output.extend(fields.map(u16::to_le_bytes).as_flattened());
                output.extend(report.gap_nanos.to_le_bytes());
            }
            Self::RateLimit(rate) => {
                output.push(RATE_LIMIT);
                output.extend(rate.to_le_bytes());
            }
        }
        output
    }

    pub(crate) fn decode(message: &[u8]) -> Option<Self> {
        let mut reader = Reader(message);
        let signal = match reader.read_u8()? {
            HELLO => Self::Hello(Hello {
                sent_serial: reader.read_u64()?,
                received_serial: reader.read_u64()?,
                secret: reader.read_array().map(Secret),
            }),
            ADDRESSES => {
                let observed = reader.read_socket_address()?;
                let mut own = Vec::new();
                while !reader.0.is_empty() && own.len() < MAX_ADDRESS_COUNT {
                    own.push(reader.read_socket_address()?);
                }
                Self::Addresses { observed, own }
            }
            PROBE_REPORT => Self::ProbeReport(ProbeReport {
                probe_index: reader.read_u16()?,
                packet_count: reader.read_u16()?,
                last_stamp: reader.read_u16()?,
                gap_nanos: reader.read_u32()?,
            }),
            RATE_LIMIT => Self::RateLimit(reader.read_u32()?),
            _ => return None,
        };
        reader.0.is_empty().then_some(signal)
    }
}
