//! This file has one test because it lowers its process's descriptor limit.

use kvfence_net::{ClientSecurity, ServerSecurity, bind_listener, connect};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn own_descriptor_limit_is_recognizable() {
    let listener = bind_listener("127.0.0.1:0", &ServerSecurity::default()).unwrap();
    let (address, limit) = (listener.local_addr().unwrap().to_string(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let result = connect(&address, &ClientSecurity::default()).await;
    setrlimit(Resource::Nofile, limit).unwrap();
    let error = result.err().unwrap();
    assert!(error.is_descriptor_limit(), "{error}");
    assert!(!kvfence_net::NetError::Closed.is_descriptor_limit());
}
