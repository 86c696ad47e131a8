//! Makes a request wait for the one that computes its prefix, as a session's next turn does.

use std::collections::HashMap;

use kvfence_standin::Request;
use tokio::sync::watch;

/// By the id of each segment, a channel that closes when the first request with that segment has ended.
#[derive(Default)]
pub(crate) struct PrefixOrder(HashMap<u64, watch::Receiver<()>>);

impl PrefixOrder {
    /// Returns a task that runs `task` after the request that introduced the last known segment of `request`.
    pub fn order_task<T: Future<Output = ()>>(
        &mut self,
        request: &Request,
        task: T,
    ) -> impl Future<Output = ()> + use<T> {
        let (sender, receiver) = watch::channel(());
        let known_count =
            request.segments.iter().take_while(|segment| self.0.contains_key(&segment.id)).count();
        let predecessor = request.segments[..known_count].last().map(|segment| self.0[&segment.id].clone());
        self.0.extend(request.segments[known_count..].iter().map(|segment| (segment.id, receiver.clone())));
        async move {
            if let Some(mut predecessor) = predecessor {
                predecessor.changed().await.expect_err("the channel only closes");
            }
            task.await;
            drop(sender);
        }
    }
}
