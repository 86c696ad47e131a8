//! Lookups, restores and stores. A blocking function is a started call and a wait.

use std::ffi::c_void;
use std::ptr::null;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_client::bindings::{DeadlinePassed, ProcessLocal, find_overlap};
use kvfence_client::{Call, CallOptions, Destination, LookupMode, Operation, Segment, Source};

use crate::arguments::{convert_timeout, read_array, read_options, require_pointer, write_handle};
use crate::client::{KvfenceClient, ThreadOwner, get_client};
use crate::error::{KvfenceError, Result, drop_guarded, run_guarded};
use crate::keys::KvfenceKeys;
use crate::outcome::KvfenceOutcome;

/// A restore or lookup continues behind the first block that is not a hit.
pub const KVFENCE_CALL_ALLOW_HOLES: u64 = 1;
/// A lookup neither delays the eviction of its blocks nor counts in the hit rate. For a router or a monitor.
pub const KVFENCE_CALL_RECHECK: u64 = 2;
/// The `timeout_us` with which `kvfence_call_wait` waits until the call ends.
pub const KVFENCE_WAIT_UNTIL_DONE: u64 = 0xFFFF_FFFF_FFFF_FFFF;

const MIN_CALL_OPTIONS_BYTES: usize = 24;
/// Bounds the copies of the list, which no deadline interrupts.
const MAX_SEGMENT_COUNT: usize = 1 << 20;

/// The settings of one call.
#[repr(C)]
pub struct KvfenceCallOptions {
    /// `sizeof(KvfenceCallOptions)`.
    pub size: usize,
    /// The time from the call's start to its deadline, at most a day. It has no default: 0 expires at once.
    pub timeout_us: u64,
    /// Any of `KVFENCE_CALL_*`.
    pub flags: u64,
}

/// A contiguous piece of a buffer. Segments are concatenated, and need not end where blocks end.
#[repr(C)]
pub struct KvfenceSegment {
    /// The first byte. A store only reads it.
    pub address: *mut c_void,
    /// The number of bytes.
    pub length: usize,
}

/// A started call.
pub struct KvfenceCall(ProcessLocal<StartedCall>);

struct StartedCall {
    call: Call,
    /// Cancels the call when it is dropped.
    _pending: Box<dyn Send + Sync>,
    _owner: Arc<ThreadOwner>,
}

impl StartedCall {
    fn new<B: Send + Sync + 'static>(pending: kvfence_client::Pending<B>, owner: &Arc<ThreadOwner>) -> Self {
        Self { call: pending.call().clone(), _pending: Box::new(pending), _owner: owner.clone() }
    }
}

/// The caller's segments.
struct Buffer(Vec<Segment>);

// SAFETY: the header requires the memory to stay readable and unchanged until the call has ended.
unsafe impl Source for Buffer {
    fn get_segments(&self) -> Vec<Segment> {
        self.0.clone()
    }
}

// SAFETY: the header requires the memory to stay writable and unused until the call has ended, and `start_call`
// refuses an overlap.
unsafe impl Destination for Buffer {
    fn get_segments_mut(&mut self) -> Vec<Segment> {
        std::mem::take(&mut self.0)
    }
}

/// The arguments that all calls have. A lookup has no segments.
struct Request<'a> {
    operation: Operation,
    client: Option<&'a KvfenceClient>,
    keys: Option<&'a KvfenceKeys>,
    segments: *const KvfenceSegment,
    segment_count: usize,
    options: *const KvfenceCallOptions,
}

impl Request<'_> {
    unsafe fn read_buffer(&self) -> Result<Buffer> {
        // SAFETY: the header's contract for pointers.
        let segments =
            unsafe { read_array("segments", self.segments, self.segment_count, MAX_SEGMENT_COUNT) }?;
        let segments = segments.iter().enumerate().map(|(index, &KvfenceSegment { address, length })| {
            let has_valid_end = length <= isize::MAX as usize && address.addr().checked_add(length).is_some();
            if (address.is_null() && length > 0) || !has_valid_end {
                let message =
                    format!("segment {index} of the buffer has address {address:p} and length {length}");
                return Err(KvfenceError::from_argument(message));
            }
            Ok(Segment { address: address.cast(), length })
        });
        segments.collect::<Result<_>>().map(Buffer)
    }

    unsafe fn start_call(&self) -> Result<StartedCall> {
        let started_at = Instant::now();
        let ((client, owner), keys) = (get_client(self.client)?, &require_pointer("keys", self.keys)?.0);
        // SAFETY: the header's contract for pointers.
        let (KvfenceCallOptions { timeout_us, flags, .. }, buffer) =
            unsafe { (read_options(self.options, MIN_CALL_OPTIONS_BYTES)?, self.read_buffer()?) };
        let valid_flags = match self.operation {
            Operation::Lookup => KVFENCE_CALL_ALLOW_HOLES | KVFENCE_CALL_RECHECK,
            _ => KVFENCE_CALL_ALLOW_HOLES,
        };
        if flags & !valid_flags != 0 {
            let message = format!("flags is {flags:#x}; a {} accepts {valid_flags:#x}", self.operation);
            return Err(KvfenceError::from_argument(message));
        }
        let timeout = convert_timeout("timeout_us", timeout_us)?;
        let options = CallOptions { timeout, allow_holes: flags & KVFENCE_CALL_ALLOW_HOLES != 0 };
        Ok(match self.operation {
            Operation::Restore => {
                // With an overlap, one block could overwrite another that has already been verified.
                let ranges =
                    buffer.0.iter().map(|part| part.address.addr()..part.address.addr() + part.length);
                match find_overlap(ranges, Some(started_at + timeout)) {
                    Ok(None) => StartedCall::new(
                        client.submit_restore_since(keys, buffer, options, started_at)?,
                        owner,
                    ),
                    Ok(Some(address)) => {
                        return Err(KvfenceError::from_argument(format!(
                            "segments overlap at address {address:#x}"
                        )));
                    }
                    Err(DeadlinePassed) => {
                        let byte_count =
                            buffer.0.iter().map(|part| part.length).fold(0, usize::saturating_add);
                        StartedCall::new(
                            client.create_expired_restore(keys, byte_count, options, started_at)?,
                            owner,
                        )
                    }
                }
            }
            Operation::Store => {
                StartedCall::new(client.submit_store_since(keys, buffer, options, started_at)?, owner)
            }
            _ => {
                let is_recheck = flags & KVFENCE_CALL_RECHECK != 0;
                let mode = if is_recheck { LookupMode::Recheck } else { LookupMode::Reported };
                StartedCall::new(client.submit_lookup_since(keys, options, mode, started_at), owner)
            }
        })
    }

    unsafe fn write_call(&self, output: *mut *mut KvfenceCall) -> *mut KvfenceError {
        // SAFETY: the header's contract for pointers.
        unsafe { write_handle(output, || Ok(Some(KvfenceCall(ProcessLocal::new(self.start_call()?))))) }
    }

    unsafe fn write_outcome(&self, output: *mut *mut KvfenceOutcome) -> *mut KvfenceError {
        // SAFETY: the header's contract for pointers.
        unsafe {
            write_handle(output, || Ok(self.start_call()?.call.wait_lazy(Duration::MAX).map(KvfenceOutcome)))
        }
    }
}

/// Finds the longest committed prefix of `keys`. Nothing is reserved, so a later restore may miss.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_lookup(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let request =
        Request { operation: Operation::Lookup, client, keys, segments: null(), segment_count: 0, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_outcome(output) }
}

/// Restores the longest committed prefix of `keys`. Block `i` goes to offset `i * block_bytes` of `buffer`, which must
/// have room for all keys. The bytes of a block that is not a hit are unspecified.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_restore(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    buffer: *mut c_void,
    buffer_bytes: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let segment = KvfenceSegment { address: buffer, length: buffer_bytes };
    // SAFETY: the header's contract for pointers.
    unsafe { kvfence_restore_scattered(client, keys, &segment, 1, options, output) }
}

/// Like `kvfence_restore`, into at most 1,048,576 segments that do not overlap.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_restore_scattered(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    segments: *const KvfenceSegment,
    segment_count: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let request = Request { operation: Operation::Restore, client, keys, segments, segment_count, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_outcome(output) }
}

/// Stores the blocks of `keys` from `buffer`, which must have exactly their size.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_store(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    buffer: *const c_void,
    buffer_bytes: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let segment = KvfenceSegment { address: buffer.cast_mut(), length: buffer_bytes };
    // SAFETY: the header's contract for pointers.
    unsafe { kvfence_store_scattered(client, keys, &segment, 1, options, output) }
}

/// Like `kvfence_store`, from at most 1,048,576 segments.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_store_scattered(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    segments: *const KvfenceSegment,
    segment_count: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let request = Request { operation: Operation::Store, client, keys, segments, segment_count, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_outcome(output) }
}

/// Starts a `kvfence_lookup` in the background.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_start_lookup(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceCall,
) -> *mut KvfenceError {
    let request =
        Request { operation: Operation::Lookup, client, keys, segments: null(), segment_count: 0, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_call(output) }
}

/// Starts a `kvfence_restore_scattered` in the background. The array `segments` is copied, its memory is not.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_start_restore(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    segments: *const KvfenceSegment,
    segment_count: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceCall,
) -> *mut KvfenceError {
    let request = Request { operation: Operation::Restore, client, keys, segments, segment_count, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_call(output) }
}

/// Starts a `kvfence_store_scattered` in the background. The array `segments` is copied, its memory is not.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_start_store(
    client: Option<&KvfenceClient>,
    keys: Option<&KvfenceKeys>,
    segments: *const KvfenceSegment,
    segment_count: usize,
    options: *const KvfenceCallOptions,
    output: *mut *mut KvfenceCall,
) -> *mut KvfenceError {
    let request = Request { operation: Operation::Store, client, keys, segments, segment_count, options };
    // SAFETY: the header's contract for pointers.
    unsafe { request.write_call(output) }
}

fn get_call(call: Option<&KvfenceCall>) -> Result<&Call> {
    let started = require_pointer("call", call)?.0.get();
    started.map(|started| &started.call).ok_or_else(|| KvfenceError::from_forked_handle("call"))
}

/// Waits up to `timeout_us` for the call to end; 0 polls. `*output` is a new outcome, or NULL if the call still runs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_call_wait(
    call: Option<&KvfenceCall>,
    timeout_us: u64,
    output: *mut *mut KvfenceOutcome,
) -> *mut KvfenceError {
    let wait = || Ok(get_call(call)?.wait_lazy(Duration::from_micros(timeout_us)).map(KvfenceOutcome));
    // SAFETY: the header's contract for pointers.
    unsafe { write_handle(output, wait) }
}

/// Ends the call, unless it has ended. Its outcome keeps the blocks that were complete.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_call_cancel(call: Option<&KvfenceCall>) -> *mut KvfenceError {
    run_guarded(|| get_call(call).map(Call::cancel))
}

/// Cancels and frees a call. Its outcomes stay valid.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_call_free(call: Option<Box<KvfenceCall>>) {
    drop_guarded(call);
}
