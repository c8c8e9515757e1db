//! Zstd, xz and bzip2: one stream after another, each through a decoder of its own.

use std::io::{self, Read};

use bzip2::bufread::BzDecoder;
use lzma_rust2::XzReader;

use super::{
    Compression,
    source::{Next, Source},
};

/// Twice what `xz -9` needs, and what zstd allows by itself. A notary reads strangers' files.
const XZ_MEMORY_KIB_MAX: u32 = 130 << 10;

pub struct Streams {
    format: Compression,
    decoder: Decoder,
}

enum Decoder {
    Zstd(zstd::Decoder<'static, Source>),
    Xz(Box<XzReader<Source>>),
    Bzip2(BzDecoder<Source>),
    /// The file has ended, or has been refused.
    Done,
}

impl Streams {
    pub fn new(format: Compression, source: Source) -> io::Result<Self> {
        let decoder = match format {
            Compression::Zstd => Decoder::Zstd(zstd::Decoder::with_buffer(source)?.single_frame()),
            Compression::Xz => {
                Decoder::Xz(Box::new(XzReader::new_mem_limit(source, false, XZ_MEMORY_KIB_MAX)))
            }
            Compression::Bzip2 => Decoder::Bzip2(BzDecoder::new(source)),
            Compression::Gzip => unreachable!("gzip has a reader of its own"),
        };
        Ok(Self { format, decoder })
    }

    fn decode(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while !into.is_empty() {
            let bytes = match &mut self.decoder {
                Decoder::Zstd(decoder) => decoder.read(into)?,
                Decoder::Xz(decoder) => decoder.read(into)?,
                Decoder::Bzip2(decoder) => decoder.read(into)?,
                Decoder::Done => break,
            };
            if bytes > 0 {
                return Ok(bytes);
            }
            self.end_stream()?;
        }
        Ok(0)
    }

    fn end_stream(&mut self) -> io::Result<()> {
        let mut source = match std::mem::replace(&mut self.decoder, Decoder::Done) {
            Decoder::Zstd(decoder) => decoder.into_inner(),
            Decoder::Xz(decoder) => decoder.into_inner(),
            Decoder::Bzip2(decoder) => decoder.into_inner(),
            Decoder::Done => return Ok(()),
        };
        if source.after_stream(self.format)? == Next::Stream {
            *self = Self::new(self.format, source)?;
        }
        Ok(())
    }
}

impl Read for Streams {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.decode(into).map_err(|error| self.format.explain(error))
    }
}
