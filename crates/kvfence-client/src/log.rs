//! Logs from a thread of its own, because the application's subscriber may block.

use std::sync::mpsc::{SyncSender, sync_channel};

use crate::sync::Mutex;

/// Messages beyond this many are dropped while the subscriber blocks.
const QUEUE_LENGTH: usize = 1024;

type Message = Box<dyn FnOnce() + Send>;

/// Its thread starts with the first message, and ends with the logger.
#[derive(Default)]
pub(crate) struct Logger(Mutex<Option<SyncSender<Message>>>);

impl Logger {
    pub(crate) fn log(&self, message: impl FnOnce() + Send + 'static) {
        let mut sender = self.0.lock();
        if sender.is_none() {
            let (new_sender, receiver) = sync_channel::<Message>(QUEUE_LENGTH);
            let thread = kvfence_net::spawn_thread("kvfence-log", move || {
                receiver.into_iter().for_each(|message| message())
            });
            // After a failure, the next message tries again.
            *sender = thread.is_ok().then_some(new_sender);
        }
        if let Some(sender) = &*sender {
            _ = sender.try_send(Box::new(message));
        }
    }
}
