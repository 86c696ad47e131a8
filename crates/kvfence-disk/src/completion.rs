//! The step between a batch's I/O and the return of its blocks to memory.

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::time::Timestamp;

use crate::block::{BlockInfo, TenantLimits};
use crate::shared_state::SharedState;
use crate::state::{FinishedRead, ReadFailure, ReadJob};

/// A block that may return to memory.
pub struct LoadedBlock<B> {
    /// The key within [`ReadCompletion::namespace`].
    pub key: BlockKey,
    /// The entry's current values.
    pub info: BlockInfo,
    /// The verified plaintext.
    pub buffer: B,
}

/// The jobs of one [batch](crate::state::DiskState::extend_read) after their I/O. [`Self::finish`] is the only way to
/// their bytes.
pub struct ReadCompletion<'a, B> {
    shared: &'a SharedState,
    namespace: Namespace,
    jobs: Vec<(ReadJob, Result<(), ReadFailure>)>,
    /// The buffer of a rejected read stays here, so that it is released outside the store's lock.
    buffers: Vec<Option<B>>,
}

impl<'a, B> ReadCompletion<'a, B> {
    /// Each job comes with its verified plaintext, or with the reason why it has none.
    ///
    /// # Panics
    /// Unless there is a job, and all have the same namespace.
    pub fn new(
        shared: &'a SharedState,
        reads: impl IntoIterator<Item = (ReadJob, Result<B, ReadFailure>)>,
    ) -> Self {
        let split_read = |(job, result): (ReadJob, Result<B, ReadFailure>)| match result {
            Ok(buffer) => ((job, Ok(())), Some(buffer)),
            Err(failure) => ((job, Err(failure)), None),
        };
        let (jobs, buffers): (Vec<_>, _) = reads.into_iter().map(split_read).unzip();
        let namespace = jobs[0].0.name().namespace.clone();
        assert!(jobs.iter().all(|(job, _)| *job.name().namespace == namespace), "a batch has one namespace");
        Self { shared, namespace, jobs, buffers }
    }

    /// The namespace of all blocks.
    pub fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// Ends all jobs in one hold of the state's lock. Call it under the store's lock, with the tenant's current limits.
    pub fn finish(&mut self, limits: TenantLimits, now: Timestamp) -> Vec<FinishedRead<LoadedBlock<B>>> {
        let mut state = self.shared.lock();
        let finish_job = |((job, outcome), buffer): ((ReadJob, _), &mut Option<B>)| {
            let key = *job.name().key;
            let FinishedRead { waiters, result } = state.finish_read(job, outcome, limits, now);
            let load_block =
                |info| LoadedBlock { key, info, buffer: buffer.take().expect("the read has succeeded") };
            FinishedRead { waiters, result: result.map(load_block) }
        };
        self.jobs.drain(..).zip(&mut self.buffers).map(finish_job).collect()
    }
}

impl<B> Drop for ReadCompletion<'_, B> {
    fn drop(&mut self) {
        assert!(self.jobs.is_empty() || std::thread::panicking(), "ReadCompletion::finish was not called");
    }
}
