//! The bounds-checked reader behind every decoder.

/// Bytes from a friend, an endpoint or the disk do not follow their format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ends inside a field.
    #[error("the input is truncated")]
    Truncated,
    /// The input continues after its last field.
    #[error("the input has trailing bytes")]
    TrailingBytes,
    /// The named field has a value that the format does not allow.
    #[error("the field `{0}` has an invalid value")]
    InvalidField(&'static str),
    /// The input has a format version that this release cannot read.
    #[error("format version {0} is not supported; upgrade Vesna")]
    UnsupportedVersion(u8),
}

/// Reads big-endian fields from the front of a slice.
pub struct Reader<'a>(&'a [u8]);

#[expect(missing_docs, reason = "the methods are named after the types that they read")]
impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn read_slice(&mut self, len: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..len).ok_or(DecodeError::Truncated)
    }

    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_be_bytes)
    }

    pub fn read_u16(&mut self) -> Result<u16, DecodeError> {
        self.read_array().map(u16::from_be_bytes)
    }

    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_array().map(u32::from_be_bytes)
    }

    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_array().map(u64::from_be_bytes)
    }

    /// Reads a one-byte length and that many bytes of UTF-8.
    pub fn read_text(&mut self) -> Result<String, DecodeError> {
        let len = self.read_u8()?;
        let text = str::from_utf8(self.read_slice(len.into())?);
        text.map(str::to_owned).map_err(|_| DecodeError::InvalidField("text"))
    }

    /// Reads a one-byte count and that many items.
    pub fn read_list<T>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        let count = self.read_u8()?;
        let mut items = Vec::with_capacity(count.into());
        for _ in 0..count {
            items.push(read_item(self)?);
        }
        Ok(items)
    }

    pub fn into_rest(self) -> &'a [u8] {
        self.0
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.is_empty() { Ok(()) } else { Err(DecodeError::TrailingBytes) }
    }
}
