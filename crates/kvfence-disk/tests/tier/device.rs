//! A real file behind a function that decides each call's fault.

use std::io::{self, IoSliceMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kvfence_disk::io::{Device, DriveFile};
use kvfence_disk::layout::SECTOR_BYTES;
use parking_lot::{Condvar, Mutex};
use rustix::io::Errno;

pub const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Error(Errno),
    /// The call transfers everything, and reports one sector less.
    ShortCount,
    /// The call reports success. A write leaves its last sector stale; a read transfers nothing.
    Torn,
    /// The call reports success and transfers nothing.
    Lost,
    /// A read flips one bit of the byte at this index, modulo the size of its first buffer.
    FlippedBit(usize),
}

type Hook = Arc<dyn Fn(Operation) -> Option<Fault> + Send + Sync>;

pub struct FaultyDevice {
    file: DriveFile,
    hook: Mutex<Hook>,
    pub read_count: AtomicUsize,
    pub written_bytes: AtomicUsize,
}

impl FaultyDevice {
    pub fn new(file: DriveFile) -> Self {
        Self { file, hook: Mutex::new(Arc::new(|_| None)), read_count: 0.into(), written_bytes: 0.into() }
    }

    pub fn set_hook(&self, hook: impl Fn(Operation) -> Option<Fault> + Send + Sync + 'static) {
        *self.hook.lock() = Arc::new(hook);
    }

    /// Blocks the next `call_count` calls of `operation` until the result is released.
    pub fn hold_calls(&self, operation: Operation, call_count: usize) -> Arc<Gate> {
        let gate = Arc::new(Gate::default());
        let hook_gate = gate.clone();
        self.set_hook(move |other| {
            if other == operation && hook_gate.arrival_count.fetch_add(1, Ordering::SeqCst) < call_count {
                let mut is_open = hook_gate.is_open.lock();
                hook_gate.opened.wait_while_for(&mut is_open, |is_open| !*is_open, 2 * TIMEOUT);
            }
            None
        });
        gate
    }

    fn draw_fault(&self, operation: Operation) -> Option<Fault> {
        let hook = self.hook.lock().clone();
        hook(operation)
    }
}

impl Device for FaultyDevice {
    fn read_at(&self, buffers: &mut [IoSliceMut], offset: u64) -> io::Result<usize> {
        self.read_count.fetch_add(1, Ordering::SeqCst);
        match self.draw_fault(Operation::Read) {
            None => self.file.read_at(buffers, offset),
            Some(Fault::Error(errno)) => Err(errno.into()),
            Some(Fault::ShortCount) => Ok(self.file.read_at(buffers, offset)? - SECTOR_BYTES),
            Some(Fault::Torn | Fault::Lost) => Ok(buffers.iter().map(|buffer| buffer.len()).sum()),
            Some(Fault::FlippedBit(index)) => self.file.read_at(buffers, offset).inspect(|_| {
                let length = buffers[0].len();
                buffers[0][index % length] ^= 1;
            }),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.written_bytes.fetch_add(bytes.len(), Ordering::SeqCst);
        match self.draw_fault(Operation::Write) {
            None | Some(Fault::FlippedBit(_)) => self.file.write_at(bytes, offset),
            Some(Fault::Error(errno)) => Err(errno.into()),
            Some(Fault::ShortCount) => Ok(self.file.write_at(bytes, offset)? - SECTOR_BYTES),
            Some(Fault::Torn) => {
                Ok(self.file.write_at(&bytes[..bytes.len() - SECTOR_BYTES], offset)? + SECTOR_BYTES)
            }
            Some(Fault::Lost) => Ok(bytes.len()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

#[derive(Default)]
pub struct Gate {
    pub arrival_count: AtomicUsize,
    is_open: Mutex<bool>,
    opened: Condvar,
}

impl Gate {
    pub fn release(&self) {
        *self.is_open.lock() = true;
        self.opened.notify_all();
    }
}
