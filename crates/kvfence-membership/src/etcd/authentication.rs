//! Obtains and checks the token of the node's etcd user.
//!
//! etcd checks each password with bcrypt, and finishes a check whose caller has left. After a restart of etcd all nodes
//! need one at once, so a node keeps its token while it may be valid, never cancels a check, and repeats one rarely.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tonic::metadata::AsciiMetadataValue;

use super::connector::Connector;
use super::session::{Session, is_request_error, require_answer};
use super::wire::{AuthenticateRequest, KeyRange};

/// A check counts as lost if its member answers no local read for this long. The time doubles with each lost one.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// It also does after this many of those times, because a gRPC proxy can send the reads to another member.
const CHECK_TIMEOUT_FACTOR: u32 = 6;
/// The time after which a lost check is cancelled.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(600);
/// The longest pause after a failed check, in request timeouts.
const MAX_BACKOFF_FACTOR: u32 = 8;

/// `None` if etcd has authentication disabled.
type Token = Option<AsciiMetadataValue>;

/// The last of consecutive failed checks.
struct Failure {
    credentials: AuthenticateRequest,
    status: Status,
    backoff: Duration,
    retry_at: Instant,
}

pub struct Authenticator {
    request_timeout: Duration,
    /// The running checks. All but the last count as lost, but a token from any member is valid on all.
    checks: JoinSet<Result<Token, Status>>,
    failure: Option<Failure>,
}

impl Authenticator {
    pub fn new(request_timeout: Duration) -> Self {
        Self { request_timeout, checks: JoinSet::new(), failure: None }
    }

    /// Returns a token for `credentials`. `session` must have none, and `probe` is a read that any member answers.
    pub async fn fetch_token(
        &mut self,
        session: &Session,
        credentials: AuthenticateRequest,
        probe: &KeyRange,
    ) -> Result<Token, Status> {
        let (check_session, request) = (session.clone(), credentials.clone());
        let check = async move { check_session.fetch_token(request).await };
        let is_answered = || async { require_answer(session.read_locally(probe).await).is_ok() };
        self.run_check(credentials, check, is_answered).await
    }

    /// Starts `check`, unless an earlier one has ended with a token, or `credentials` have just failed.
    async fn run_check<Read: Future<Output = bool>>(
        &mut self,
        credentials: AuthenticateRequest,
        check: impl Future<Output = Result<Token, Status>> + Send + 'static,
        is_answered: impl Fn() -> Read,
    ) -> Result<Token, Status> {
        let previous = self.failure.take().filter(|failure| failure.credentials == credentials);
        if let Some(token) = std::iter::from_fn(|| self.checks.try_join_next()).flatten().flatten().last() {
            self.checks = JoinSet::new();
            return Ok(token);
        }
        if let Some(failure) = previous.as_ref().filter(|failure| Instant::now() < failure.retry_at) {
            let status = failure.status.clone();
            self.failure = previous;
            return Err(status);
        }
        let silence_timeout = SILENCE_TIMEOUT * 2_u32.pow(self.checks.len().min(4) as u32);
        let timeout_status = || Status::deadline_exceeded("etcd did not answer the authentication request");
        self.checks.spawn(async move {
            timeout(MAX_CHECK_DURATION, check).await.unwrap_or_else(|_| Err(timeout_status()))
        });
        let wait_for_silence = async {
            while timeout(silence_timeout, is_answered()).await == Ok(true) {
                sleep(self.request_timeout).await;
            }
        };
        let result = tokio::select! {
            biased;
            Some(result) = self.checks.join_next() => result.expect("a check does not panic"),
            _ = timeout(silence_timeout * CHECK_TIMEOUT_FACTOR, wait_for_silence) => return Err(timeout_status()),
        };
        match &result {
            Ok(_) => self.checks = JoinSet::new(),
            Err(status) => {
                let backoff = previous.map_or(self.request_timeout / 4, |failure| failure.backoff * 2);
                let backoff = backoff.min(self.request_timeout * MAX_BACKOFF_FACTOR);
                let retry_at = Instant::now() + backoff.mul_f64(rand::random_range(0.5..1.0));
                self.failure = Some(Failure { credentials, status: status.clone(), backoff, retry_at });
            }
        }
        result
    }
}

/// Returns whether the member answers a local read with the token of `session`, or an error if it answers none.
///
/// A token contains a Raft index, and after a restore or a wipe etcd does not refuse it but waits for that index. Only a
/// later read without a token tells that from a busy member.
pub async fn accepts_token(connector: &Connector, session: &Session) -> Result<bool> {
    let read_without_token = async {
        sleep(connector.request_timeout).await;
        Session { token: None, ..session.clone() }.read_locally(&connector.probe).await
    };
    let first_answer = async {
        tokio::select! {
            biased;
            result = session.read_locally(&connector.probe) => Ok(!result.is_err_and(|status| is_request_error(&status))),
            result = read_without_token => require_answer(result).map(|()| false),
        }
    };
    timeout(connector.request_timeout * 3, first_answer).await.context("etcd did not answer")?
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Repeats a check of `duration` as the driver does, until it has a token or 100 s have passed. Returns the number of
    /// started checks, and the whole seconds.
    async fn count_checks(duration: Duration, is_accepted: bool, is_silent: bool) -> (u32, u64) {
        let (mut authenticator, started_at) = (Authenticator::new(SECOND), Instant::now());
        let check_count = Arc::new(AtomicU32::new(0));
        while started_at.elapsed() < SECOND * 100 {
            let check_count = check_count.clone();
            let check = async move {
                check_count.fetch_add(1, Ordering::Relaxed);
                sleep(duration).await;
                if is_accepted { Ok(None) } else { Err(Status::invalid_argument("authentication failed")) }
            };
            let is_answered = || async { !is_silent || std::future::pending().await };
            if authenticator.run_check(AuthenticateRequest::default(), check, is_answered).await.is_ok() {
                break;
            }
            sleep(SECOND / 5).await;
        }
        (check_count.load(Ordering::Relaxed), started_at.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_check_is_never_cancelled_and_is_repeated_only_if_its_member_is_silent() {
        assert_eq!(count_checks(SECOND * 45, true, false).await, (1, 45));
        assert_eq!(count_checks(SECOND * 90, true, false).await, (2, 90));
        assert_eq!(count_checks(SECOND * 45, true, true).await, (3, 45));
    }

    #[tokio::test(start_paused = true)]
    async fn refused_password_is_repeated_with_a_backoff_and_a_new_one_at_once() {
        let (check_count, _) = count_checks(SECOND / 10, false, false).await;
        assert!((12..32).contains(&check_count), "{check_count}");

        let mut authenticator = Authenticator::new(SECOND);
        for (password, is_accepted, expected) in
            [("old", false, false), ("old", true, false), ("new", true, true)]
        {
            let credentials = AuthenticateRequest { name: "cache".into(), password: password.into() };
            let check = async move { is_accepted.then_some(None).ok_or(Status::invalid_argument("refused")) };
            assert_eq!(
                authenticator.run_check(credentials, check, || async { true }).await.is_ok(),
                expected
            );
        }
    }
}
