//! The messages of the deposit channel. The first byte has the channel and one of these types.
//!
//! ```text
//!  0 notice    has mirror (1) | is metered (1)
//!  1 hello     key (32) | daily minute, or 65,535 (2) | most files (2)        -> report
//!  2 list      whether a hash follows (1) | the hash to continue after (32)   -> page
//!  3 start     hash (32) | size (8)                                           -> ready
//!  4 chunk     index (4) | length (2) | encoded chunk | zeros                 -> done
//!  5 commit    file                                                           -> report
//!  6 withdraw  count (1) | hashes                                             -> report
//!  7 release   serial (8)                                                     -> report
//!  8 end       key (32)                                                       -> done
//!  9 padding   zeros                                                       -> padding reply
//! 10 read      hash (32) | index (4)                                          -> content
//! 11 withhold  count (1) | hashes                                             -> report
//! 12 rename    count (1) | files                                              -> report
//! 16 done
//! 17 refused   reason (1)
//! 18 report    quota (8) | used (8) | released serial (8) | digest (16) | 1, if it answers read
//!              | 1, if it may lack its disk | 1, if it always answers withhold
//!              | 1, if it answers rename
//! 19 page      count (1) | files
//! 20 ready     index of the first absent chunk (4)
//! 21 padding reply
//! 22 content   length (2) | encoded chunk | zeros
//!
//! file: serial (8) | hash (32) | size (8) | duration (4) | six texts, each after its length (2)
//! ```

use serde::{Deserialize, Serialize};

use super::{DepositKey, Schedule, StoredFile};
use crate::wire::{Channel, DecodeError, Reader};
use crate::{CHUNK_LEN, ContentHash, FileInfo, Lane, MAX_FILE_SIZE, Tags, tree};

/// The longest name, directory or tag, in bytes. A hit carries less.
const MAX_TEXT_LEN: usize = 512;

/// The length of every chunk message and of padding: a header and the longest encoded chunk.
const BULK_MESSAGE_LEN: usize = 7 + CHUNK_LEN + tree::MAX_PROOF_LEN;

/// A hash of one stored file, or the exclusive or of those of a deposit.
pub(super) type Digest = u128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Message {
    /// Tells a friend whether it may ask for a deposit, and a publisher that its deposit has changed.
    Notice {
        has_mirror: bool,
        /// Whether the sender declines padding.
        is_metered: bool,
    },
    Request(Request),
    Response(Result<Response, Refusal>),
    /// Replaces a chunk. It is no request, so that none has to wait for its reply.
    Padding,
    PaddingReply,
}

/// From a publisher. All but `Hello` and `End` concern the deposit of the last `Hello`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Hello {
        key: DepositKey,
        schedule: Schedule,
    },
    List {
        after: Option<ContentHash>,
    },
    Start {
        hash: ContentHash,
        size: u64,
    },
    Chunk {
        index: u32,
        encoded_chunk: Vec<u8>,
    },
    /// Completes the started file, or renames a stored one.
    Commit(Box<StoredFile>),
    Withdraw(Vec<ContentHash>),
    /// Releases the files up to `serial`.
    Release {
        serial: u64,
    },
    /// Deletes the deposit and its account.
    End {
        key: DepositKey,
    },
    /// Asks for a chunk of a stored file, offered or not.
    Read {
        hash: ContentHash,
        index: u32,
    },
    /// Withholds files that the custodian does not list, if they return with its disk.
    WithholdAbsent(Vec<ContentHash>),
    /// Renames files that the custodian does not list, if they return with its disk.
    RenameAbsent(Vec<StoredFile>),
}

/// From a custodian.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Response {
    Done,
    Report(Report),
    /// The next files in the order of their hashes. An empty page is the last.
    Page(Vec<StoredFile>),
    Ready {
        next_index: u32,
    },
    /// An encoded chunk.
    Chunk(Vec<u8>),
}

/// The state of a deposit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Report {
    pub(super) quota_bytes: u64,
    pub(super) used_bytes: u64,
    pub(super) released_serial: u64,
    pub(super) digest: Digest,
    /// Whether the custodian answers [`Request::Read`].
    pub(super) can_read: bool,
    /// Whether files may be on an absent disk.
    pub(super) may_lack_disk: bool,
    /// Whether [`Request::WithholdAbsent`] is sent even without `may_lack_disk`.
    pub(super) can_withhold_absent: bool,
    /// Whether the custodian answers [`Request::RenameAbsent`].
    pub(super) can_rename_absent: bool,
}

/// Why a custodian did not do what it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// It runs no mirror.
    NoMirror,
    /// Its user has not accepted the deposit, or has deleted it.
    NotAccepted,
    /// The file exceeds the deposit's quota or the mirror's.
    QuotaExceeded,
    /// Its disk is full.
    DiskFull,
    /// Its disk fails.
    DiskError,
    /// The request does not follow the protocol, or a later version defines the reason.
    InvalidRequest,
}

impl Refusal {
    fn decode(code: u8) -> Self {
        let known = [
            Self::NoMirror,
            Self::NotAccepted,
            Self::QuotaExceeded,
            Self::DiskFull,
            Self::DiskError,
        ];
        known.get(usize::from(code)).copied().unwrap_or(Self::InvalidRequest)
    }
}

impl Message {
    /// Only chunks and padding may arrive in any order.
    pub(super) fn get_lane(&self) -> Lane {
        match self {
            Self::Request(Request::Chunk { .. })
            | Self::Response(Ok(Response::Chunk(_)))
            | Self::Padding => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut output = vec![0];
        output[0] = match self {
            Self::Notice { has_mirror, is_metered } => {
                output.extend([*has_mirror, *is_metered].map(u8::from));
                0
            }
            Self::Request(request) => request.encode(&mut output),
            Self::Response(Ok(response)) => response.encode(&mut output),
            Self::Response(Err(refusal)) => {
                output.push(*refusal as u8);
                17
            }
            Self::Padding => 9,
            Self::PaddingReply => 21,
        };
        if self.get_lane() == Lane::Bulk {
            output.resize(BULK_MESSAGE_LEN, 0);
        }
        Channel::Deposit.write(&mut output);
        output
    }

    /// Returns `None` for a type that a later version defines.
    pub(super) fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        let reader = &mut Reader::new(bytes);
        Ok(match crate::wire::strip_channel(reader.read_u8()?) {
            0 => Some(Self::Notice {
                has_mirror: reader.read_u8()? != 0,
                is_metered: reader.read_u8()? != 0,
            }),
            9 => Some(Self::Padding),
            21 => Some(Self::PaddingReply),
            17 => Some(Self::Response(Err(Refusal::decode(reader.read_u8()?)))),
            code @ ..=15 => Request::decode(code, reader)?.map(Self::Request),
            code => Response::decode(code, reader)?.map(Ok).map(Self::Response),
        })
    }
}

impl Request {
    /// Appends the fields, and returns the type.
    fn encode(&self, output: &mut Vec<u8>) -> u8 {
        match self {
            Self::Hello { key, schedule } => {
                output.extend(key.0);
                output.extend(schedule.daily_minute_utc.unwrap_or(u16::MAX).to_be_bytes());
                output.extend(schedule.max_file_count.to_be_bytes());
                1
            }
            Self::List { after } => {
                write_hashes(after.as_slice(), output);
                2
            }
            Self::Start { hash, size } => {
                output.extend(hash.0.into_iter().chain(size.to_be_bytes()));
                3
            }
            Self::Chunk { index, encoded_chunk } => {
                output.extend(index.to_be_bytes());
                write_bytes(encoded_chunk, output);
                4
            }
            Self::Commit(stored) => {
                stored.encode(output);
                5
            }
            Self::Withdraw(hashes) => {
                write_hashes(hashes, output);
                6
            }
            Self::Release { serial } => {
                output.extend(serial.to_be_bytes());
                7
            }
            Self::End { key } => {
                output.extend(key.0);
                8
            }
            Self::Read { hash, index } => {
                output.extend(hash.0.into_iter().chain(index.to_be_bytes()));
                10
            }
            Self::WithholdAbsent(hashes) => {
                write_hashes(hashes, output);
                11
            }
            Self::RenameAbsent(files) => {
                output.push(files.len() as u8);
                files.iter().for_each(|stored| stored.encode(output));
                12
            }
        }
    }

    fn decode(code: u8, reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        Ok(Some(match code {
            1 => Self::Hello {
                key: DepositKey(reader.read_array()?),
                schedule: Schedule {
                    daily_minute_utc: Some(reader.read_u16()?).filter(|&minute| minute != u16::MAX),
                    max_file_count: reader.read_u16()?,
                },
            },
            2 => Self::List { after: reader.read_list(read_hash)?.pop() },
            3 => Self::Start { hash: read_hash(reader)?, size: read_size(reader)? },
            4 => {
                Self::Chunk { index: reader.read_u32()?, encoded_chunk: read_bytes(reader)?.into() }
            }
            5 => Self::Commit(StoredFile::decode(reader)?.into()),
            6 => Self::Withdraw(reader.read_list(read_hash)?),
            7 => Self::Release { serial: reader.read_u64()? },
            8 => Self::End { key: DepositKey(reader.read_array()?) },
            10 => Self::Read { hash: read_hash(reader)?, index: reader.read_u32()? },
            11 => Self::WithholdAbsent(reader.read_list(read_hash)?),
            12 => Self::RenameAbsent(reader.read_list(StoredFile::decode)?),
            _ => return Ok(None),
        }))
    }
}

impl Response {
    /// Returns the content, if this is chunk `index` of the file with `hash` and `size`.
    pub(super) fn verify_chunk(self, hash: &ContentHash, size: u64, index: u32) -> Option<Vec<u8>> {
        let Self::Chunk(mut encoded_chunk) = self else { return None };
        tree::verify_chunk(hash, size, index, &encoded_chunk).ok()?;
        Some(encoded_chunk.split_off(tree::get_proof_len(size, index)))
    }

    /// Appends the fields, and returns the type.
    fn encode(&self, output: &mut Vec<u8>) -> u8 {
        match self {
            Self::Done => 16,
            Self::Report(report) => {
                let Report { quota_bytes, used_bytes, released_serial, .. } = *report;
                let values = [quota_bytes, used_bytes, released_serial];
                output.extend(values.into_iter().flat_map(u64::to_be_bytes));
                output.extend(report.digest.to_be_bytes());
                output.extend(
                    [
                        report.can_read,
                        report.may_lack_disk,
                        report.can_withhold_absent,
                        report.can_rename_absent,
                    ]
                    .map(u8::from),
                );
                18
            }
            Self::Page(files) => {
                output.push(files.len() as u8);
                files.iter().for_each(|stored| stored.encode(output));
                19
            }
            Self::Ready { next_index } => {
                output.extend(next_index.to_be_bytes());
                20
            }
            Self::Chunk(encoded_chunk) => {
                write_bytes(encoded_chunk, output);
                22
            }
        }
    }

    fn decode(code: u8, reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        Ok(Some(match code {
            16 => Self::Done,
            18 => Self::Report(Report {
                quota_bytes: reader.read_u64()?,
                used_bytes: reader.read_u64()?,
                released_serial: reader.read_u64()?,
                digest: Digest::from_be_bytes(reader.read_array()?),
                can_read: reader.read_u8() == Ok(1),
                may_lack_disk: reader.read_u8() == Ok(1),
                can_withhold_absent: reader.read_u8() == Ok(1),
                can_rename_absent: reader.read_u8() == Ok(1),
            }),
            19 => Self::Page(reader.read_list(StoredFile::decode)?),
            20 => Self::Ready { next_index: reader.read_u32()? },
            22 => Self::Chunk(read_bytes(reader)?.into()),
            _ => return Ok(None),
        }))
    }
}

impl StoredFile {
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        bytes
    }

    /// Hashes the encoding, so that texts which it cuts are equal on both sides.
    pub(super) fn compute_digest(&self) -> Digest {
        let hash = blake3::hash(&self.to_bytes());
        Digest::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn encode(&self, output: &mut Vec<u8>) {
        let FileInfo { hash, name, directory, size, tags } = &self.file;
        output.extend(self.serial.to_be_bytes());
        output.extend(hash.0.into_iter().chain(size.to_be_bytes()));
        output.extend(tags.duration_s.to_be_bytes());
        for text in [name, directory, &tags.title, &tags.artist, &tags.album, &tags.date] {
            write_bytes(&text.as_bytes()[..text.floor_char_boundary(MAX_TEXT_LEN)], output);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (serial, hash, size) = (reader.read_u64()?, read_hash(reader)?, read_size(reader)?);
        let duration_s = reader.read_u32()?;
        let mut read_text = || {
            let text = str::from_utf8(read_bytes(reader)?).ok();
            let text = text.filter(|text| text.len() <= MAX_TEXT_LEN);
            text.map(str::to_owned).ok_or(DecodeError::InvalidField("text"))
        };
        let (name, directory) = (read_text()?, read_text()?);
        let (title, artist, album, date) = (read_text()?, read_text()?, read_text()?, read_text()?);
        let tags = Tags { title, artist, album, date, duration_s };
        Ok(Self { file: FileInfo { hash, name, directory, size, tags }, serial })
    }
}

fn write_hashes(hashes: &[ContentHash], output: &mut Vec<u8>) {
    output.push(hashes.len() as u8);
    output.extend(hashes.iter().flat_map(|hash| hash.0));
}

fn write_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    output.extend((bytes.len() as u16).to_be_bytes());
    output.extend_from_slice(bytes);
}

fn read_bytes<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let len = reader.read_u16()?;
    reader.read_slice(len.into())
}

fn read_hash(reader: &mut Reader) -> Result<ContentHash, DecodeError> {
    reader.read_array().map(ContentHash)
}

fn read_size(reader: &mut Reader) -> Result<u64, DecodeError> {
    Some(reader.read_u64()?)
        .filter(|&size| size <= MAX_FILE_SIZE)
        .ok_or(DecodeError::InvalidField("size"))
}
