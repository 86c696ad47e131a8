//! The slab of record keys. It is the only lasting copy of each key, and is never reallocated.

use std::ops::DerefMut;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::layout::{KEY_BYTES, TAG_BYTES};

pub(super) const SECRET_BYTES: usize = KEY_BYTES + TAG_BYTES;

/// Zeroed memory for the keys: a [`SecretMemory`](crate::io::SecretMemory), or a `Vec` in a simulation.
pub type KeyMemory = Box<dyn DerefMut<Target = [u8]> + Send>;

/// What decrypts one record. The key is overwritten on drop.
#[derive(Default, Serialize, Deserialize)]
pub struct RecordSecret {
    /// A random key that encrypts no other record.
    pub key: Zeroizing<[u8; KEY_BYTES]>,
    /// The tag of the first page.
    pub tag: [u8; TAG_BYTES],
}

pub(super) struct SecretSlab(pub(super) KeyMemory);

impl SecretSlab {
    pub(super) fn load(&self, slot: u32) -> RecordSecret {
        let (key, tag) = self.0[slot as usize * SECRET_BYTES..][..SECRET_BYTES].split_at(KEY_BYTES);
        let mut secret = RecordSecret::default();
        secret.key.copy_from_slice(key);
        secret.tag.copy_from_slice(tag);
        secret
    }

    pub(super) fn store(&mut self, slot: u32, secret: &RecordSecret) {
        let (key, tag) = self.get_bytes_mut(slot).split_at_mut(KEY_BYTES);
        key.copy_from_slice(&*secret.key);
        tag.copy_from_slice(&secret.tag);
    }

    pub(super) fn erase(&mut self, slot: u32) {
        self.get_bytes_mut(slot).zeroize();
    }

    fn get_bytes_mut(&mut self, slot: u32) -> &mut [u8] {
        &mut self.0[slot as usize * SECRET_BYTES..][..SECRET_BYTES]
    }
}
