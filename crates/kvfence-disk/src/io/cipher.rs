//! AES-256-GCM for records. [`crate::layout`] describes their format.

use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::keys::BlockKey;

use crate::layout::{KEY_BYTES, PAGE_BYTES, SECTOR_BYTES, TAG_BYTES};
use crate::state::RecordSecret;

/// Encrypts one message for each index. The library overwrites the expanded key on drop.
pub(super) struct Cipher(LessSafeKey);

fn create_nonce(index: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&(index as u64).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

pub(super) fn fill_random(bytes: &mut [u8]) {
    aws_lc_rs::rand::fill(bytes).expect("the system has a random number generator");
}

impl Cipher {
    pub(super) fn new(key: &[u8; KEY_BYTES]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 256 bits")))
    }

    pub(super) fn seal_in_place(&self, index: usize, bytes: &mut [u8], tag: &mut [u8]) {
        let result = self.0.seal_in_place_separate_tag(create_nonce(index), Aad::empty(), bytes);
        tag.copy_from_slice(result.expect("the message is within the cipher's limit").as_ref());
    }

    fn seal_into(&self, index: usize, plaintext: &[u8], ciphertext: &mut [u8], tag: &mut [u8]) {
        let result = self.0.seal_out_of_place_scatter(
            create_nonce(index),
            Aad::empty(),
            plaintext,
            ciphertext,
            &[],
            tag,
        );
        result.expect("the buffers have equal lengths");
    }

    /// Returns whether the tag matches. If not, the content of `bytes` is unspecified.
    #[must_use]
    pub(super) fn open_in_place(&self, index: usize, bytes: &mut [u8], tag: &[u8]) -> bool {
        self.0.open_in_place_separate_tag(create_nonce(index), Aad::empty(), tag, bytes).is_ok()
    }
}

fn iter_pages(block_bytes: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
    (0..block_bytes)
        .step_by(PAGE_BYTES)
        .map(move |start| start..block_bytes.min(start + PAGE_BYTES))
        .enumerate()
}

/// Returns the part of the trailer that has the tag of a page other than the first.
fn locate_tag(page_index: usize) -> Range<usize> {
    (page_index - 1) * TAG_BYTES..page_index * TAG_BYTES
}

/// Returns, for each of the consecutive `slices`, its part of `range`, if it has one.
fn intersect<S: AsRef<[u8]>>(slices: &[S], range: &Range<usize>) -> Vec<(usize, Range<usize>)> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for (index, slice) in slices.iter().enumerate() {
        let end = start + slice.as_ref().len();
        if range.start.max(start) < range.end.min(end) {
            parts.push((index, range.start.max(start) - start..range.end.min(end) - start));
        }
        start = end;
    }
    parts
}

fn gather<S: AsRef<[u8]>>(slices: &[S], parts: &[(usize, Range<usize>)], mut destination: &mut [u8]) {
    for (index, range) in parts {
        let piece = destination.split_off_mut(..range.len()).expect("the destination has the parts' size");
        piece.copy_from_slice(&slices[*index].as_ref()[range.clone()]);
    }
}

pub(super) fn create_secret() -> RecordSecret {
    let mut secret = RecordSecret::default();
    fill_random(&mut *secret.key);
    secret
}

/// Encrypts one page of the block in `slices`, and overwrites every byte of `part`, which has the size that
/// [`locate_page`](crate::layout::locate_page) returns. Call it once for each page, in order, with the same `trailer`.
pub(super) fn seal_page(
    slices: &[&[u8]],
    page_index: usize,
    secret: &mut RecordSecret,
    trailer: &mut [u8; SECTOR_BYTES],
    part: &mut [u8],
) {
    let block_bytes = slices.iter().map(|slice| slice.len()).sum();
    let (_, page) = iter_pages(block_bytes).nth(page_index).expect("the block has the page");
    let (body, rest) = part.split_at_mut(page.len());
    let cipher = Cipher::new(&secret.key);
    let tag = if page_index == 0 { &mut secret.tag } else { &mut trailer[locate_tag(page_index)] };
    match &intersect(slices, &page)[..] {
        [(index, range)] => cipher.seal_into(page_index, &slices[*index][range.clone()], body, tag),
        parts => {
            gather(slices, parts, body);
            cipher.seal_in_place(page_index, body, tag);
        }
    }
    rest.fill(0);
    if page_index > 0 && page.end == block_bytes {
        let (trailer_start, tag_bytes) = (rest.len() - SECTOR_BYTES, locate_tag(page_index).end);
        rest[trailer_start..][..tag_bytes].copy_from_slice(&trailer[..tag_bytes]);
    }
}

/// A record that has been read.
pub(super) struct SealedRecord<'a, 'b> {
    /// The ciphertext and its padding.
    pub(super) slices: &'a mut [&'b mut [u8]],
    pub(super) trailer: &'a [u8],
    pub(super) block_bytes: usize,
}

impl SealedRecord<'_, '_> {
    /// Decrypts in place, and returns the plaintext's checksum if every tag matches. A page that is not contiguous
    /// passes through `scratch`, which is zeroed afterwards.
    pub(super) fn open(self, secret: &RecordSecret, key: &BlockKey, scratch: &mut [u8]) -> Option<Checksum> {
        let cipher = Cipher::new(&secret.key);
        let mut hasher = BlockHasher::new(key);
        for (page_index, page) in iter_pages(self.block_bytes) {
            let tag = if page_index == 0 { &secret.tag } else { &self.trailer[locate_tag(page_index)] };
            // Hashing each page right after its decryption finds it in the processor's cache.
            let mut open_page =
                |bytes: &mut [u8]| cipher.open_in_place(page_index, bytes, tag).then(|| hasher.update(bytes));
            match &intersect(self.slices, &page)[..] {
                [(index, range)] => open_page(&mut self.slices[*index][range.clone()])?,
                parts => {
                    let scratch = &mut scratch[..page.len()];
                    gather(self.slices, parts, scratch);
                    let result = open_page(scratch);
                    let mut source = &*scratch;
                    for (index, range) in parts {
                        let piece = source.split_off(..range.len()).expect("the page has the parts' size");
                        self.slices[*index][range.clone()].copy_from_slice(piece);
                    }
                    scratch.fill(0);
                    result?;
                }
            }
        }
        // No tag covers the padding.
        for (index, range) in intersect(self.slices, &(self.block_bytes..usize::MAX)) {
            self.slices[index][range].fill(0);
        }
        Some(hasher.finish())
    }
}
