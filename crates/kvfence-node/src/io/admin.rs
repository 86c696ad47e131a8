//! The admin address: `/metrics`, `/healthz` and `/readyz`. It needs no credential and changes nothing.

mod exposition;

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use kvfence_core::credential::Claims;

use kvfence_membership::NodeHooks;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::io::listener::{accept_stream, compute_admin_connection_limit};
use crate::io::node::Node;
use crate::io::task_window::TaskWindow;
use crate::status::NodeStatus;
use kvfence_net::clock::read_clock;

/// The time that a connection gets for its one request, however many others wait.
const MIN_CONNECTION_TIME: Duration = Duration::from_millis(10);
/// The most responses with metrics that are in memory. Further requests wait.
const MAX_SCRAPE_COUNT: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the admin address until the future is dropped.
pub(crate) async fn serve_admin(listener: TcpListener, node: Arc<Node>) -> Infallible {
    let connection_limit = compute_admin_connection_limit(kvfence_net::raise_descriptor_limit());
    let mut connections = TaskWindow::new(connection_limit, MIN_CONNECTION_TIME);
    let scrape_permits = Arc::new(Semaphore::new(MAX_SCRAPE_COUNT));
    loop {
        let (stream, node) = (accept_stream(&listener, &node).await, node.clone());
        // The service keeps its permit until the response has been sent.
        let (permits, permit) = (scrape_permits.clone(), Arc::new(OnceLock::new()));
        let service = service_fn(move |request| {
            let (node, permits, permit) = (node.clone(), permits.clone(), permit.clone());
            async move {
                if request.uri().path() == "/metrics" {
                    _ = permit.set(permits.acquire_owned().await);
                }
                Ok::<_, Infallible>(create_response(&node, request.method(), request.uri().path()))
            }
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .half_close(true)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        connections.spawn(connection).await;
    }
}

fn create_response(node: &Node, method: &Method, path: &str) -> Response<String> {
    let (status, text) = match path {
        _ if !matches!(*method, Method::GET | Method::HEAD) => {
            (StatusCode::METHOD_NOT_ALLOWED, "expected GET")
        }
        "/metrics" => {
            let body = exposition::encode_metrics(NodeStatus::collect(node, &Claims::UNRESTRICTED));
            return build_response(StatusCode::OK, METRICS_CONTENT_TYPE, body);
        }
        "/healthz" | "/readyz" if !node.is_making_progress() => {
            (StatusCode::SERVICE_UNAVAILABLE, "an I/O thread is stuck")
        }
        "/readyz" if node.state().get_grant(read_clock()).is_none() => {
            (StatusCode::SERVICE_UNAVAILABLE, "the node has no lease")
        }
        "/readyz" if node.is_draining() => (StatusCode::SERVICE_UNAVAILABLE, "the node drains"),
        "/readyz" if !node.is_filled() => (
            StatusCode::SERVICE_UNAVAILABLE,
            "the node waits for connections to and from other members, and for its blocks",
        ),
        "/readyz"
            if node.get_membership().is_ok_and(|membership| membership.get_statistics().has_larger_ring) =>
        {
            (
                StatusCode::SERVICE_UNAVAILABLE,
                "a larger ring with another secret or store has the same cluster name",
            )
        }
        "/healthz" | "/readyz" => (StatusCode::OK, "ok"),
        _ => (StatusCode::NOT_FOUND, "expected /metrics, /healthz or /readyz"),
    };
    build_response(status, "text/plain; charset=utf-8", format!("{text}\n"))
}

fn build_response(status: StatusCode, content_type: &'static str, body: String) -> Response<String> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
