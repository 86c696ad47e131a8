//! The extents of one allocation, in 16 bytes. A single extent needs no heap memory.

use super::allocator::{Extent, Extents};
use super::layout::{GRANULE_BYTES, PAGE_BYTES};

// An extent is stored as its offset plus its number of granules, which fits into the offset's zero bits.
const _: () = assert!(PAGE_BYTES / GRANULE_BYTES < GRANULE_BYTES);

pub(super) enum ExtentList {
    Inline([usize; 1]),
    Boxed(Box<[usize]>),
}

impl Default for ExtentList {
    fn default() -> Self {
        Self::Boxed(Box::default())
    }
}

impl From<Extents> for ExtentList {
    fn from(extents: Extents) -> Self {
        let encode_extent = |extent: &Extent| extent.offset + extent.length / GRANULE_BYTES;
        match &extents[..] {
            [extent] => Self::Inline([encode_extent(extent)]),
            extents => Self::Boxed(extents.iter().map(encode_extent).collect()),
        }
    }
}

impl ExtentList {
    pub(super) fn iter(&self) -> impl Iterator<Item = Extent> {
        let words = match self {
            Self::Inline(words) => &words[..],
            Self::Boxed(words) => words,
        };
        words.iter().map(|word| {
            let granule_count = word % GRANULE_BYTES;
            Extent { offset: word - granule_count, length: granule_count * GRANULE_BYTES }
        })
    }

    /// Removes and returns all extents.
    pub(super) fn take_extents(&mut self) -> Extents {
        std::mem::take(self).iter().collect()
    }

    pub(super) fn edit_extents(&mut self, edit: impl FnOnce(&mut Extents)) {
        let mut extents = self.take_extents();
        edit(&mut extents);
        *self = extents.into();
    }
}
