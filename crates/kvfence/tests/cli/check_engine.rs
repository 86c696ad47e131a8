//! `check-engine`, against mock engines whose log probabilities are a hash of the state that they use.

use std::collections::hash_map::DefaultHasher;
use std::collections::{BTreeMap, HashMap};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex};
use std::thread;

use serde_json::{Value, json};
use tiny_http::{Response, Server};

use crate::support::{create_command, expect_error};

/// A token of a mock engine is one byte, and its state is its position and its value.
const PAGE_TOKENS: usize = 64;
type Page = Vec<(usize, u8)>;
/// Pages by the prefix that ends with them.
type PageCache = HashMap<Vec<u8>, Page>;

#[derive(Clone, Copy, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    ShiftPages,
    ZeroPage,
    SwapPages,
    /// The key of a page covers only its position.
    IgnoreTokens,
    OtherModel,
    Disabled,
    OtherTraffic,
    /// The engine has the role `kv_consumer`.
    OnlyLoads,
}

#[derive(Default)]
struct MockEngine {
    fault: Fault,
    shared_pages: Option<Arc<Mutex<PageCache>>>,
    local_pages: PageCache,
    hit_count: usize,
    stored_count: usize,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl MockEngine {
    /// Returns the state of `tokens`, from the local cache, then the shared cache, then computed.
    fn prefill_tokens(&mut self, tokens: &[u8]) -> Vec<(usize, u8)> {
        let prefixes: Vec<_> =
            (1..=tokens.len() / PAGE_TOKENS).map(|count| &tokens[..count * PAGE_TOKENS]).collect();
        let fault = self.fault;
        let derive_key = |prefix: &[u8]| {
            if fault == Fault::IgnoreTokens { vec![0; prefix.len()] } else { prefix.to_vec() }
        };
        let mut pages: Vec<_> =
            prefixes.iter().map_while(|&prefix| self.local_pages.get(prefix).cloned()).collect();
        let local_count = pages.len();
        let mut shared_pages = self.shared_pages.as_ref().map(|pages| pages.lock().unwrap());
        if let Some(shared_pages) = &shared_pages {
            pages.extend(
                prefixes[local_count..]
                    .iter()
                    .map_while(|prefix| shared_pages.get(&derive_key(prefix)).cloned()),
            );
        }
        let loaded_pages = &mut pages[local_count..];
        self.hit_count += loaded_pages.len();
        match fault {
            Fault::ShiftPages if loaded_pages.len() > 1 => loaded_pages.rotate_left(1),
            Fault::ZeroPage if loaded_pages.len() > 1 => loaded_pages[1].fill((0, 0)),
            Fault::SwapPages if loaded_pages.len() > 1 => loaded_pages.swap(0, 1),
            _ => {}
        }
        let mut state = pages.concat();
        state.extend(tokens.iter().copied().enumerate().skip(state.len()));
        for (prefix, page) in prefixes.iter().zip(state.chunks(PAGE_TOKENS)).skip(local_count) {
            self.local_pages.insert(prefix.to_vec(), page.to_vec());
            if let Some(shared_pages) = shared_pages.as_mut().filter(|_| fault != Fault::OnlyLoads) {
                shared_pages.entry(derive_key(prefix)).or_insert_with(|| page.to_vec());
                self.stored_count += 1;
            }
        }
        state
    }

    fn complete_prompt(&mut self, request: &Value) -> Value {
        let prompt = request["prompt"].as_str().unwrap();
        let mut state = self.prefill_tokens(prompt.as_bytes());
        // Like attention, the result does not depend on the order of the pages.
        state.sort_unstable();
        let seed = compute_hash((state, self.fault == Fault::OtherModel));
        let tokens = vec!["a"; request["max_tokens"].as_u64().unwrap() as usize];
        let top_logprobs = (0..tokens.len()).map(|position| {
            let compute_logprob = |token| -((compute_hash((seed, position, token)) % 1000) as f64) / 100.0;
            let add_noise = |token| (token, compute_logprob(token) - rand::random_range(0.0..0.3));
            BTreeMap::from(["a", "b", "c", "d", "e"].map(add_noise))
        });
        let logprobs = json!({"tokens": tokens, "top_logprobs": top_logprobs.collect::<Vec<_>>()});
        self.prefill_tokens((prompt.to_owned() + &tokens.concat()).as_bytes());
        json!({"choices": [{"text": tokens.concat(), "logprobs": logprobs}], "usage": {"prompt_tokens": prompt.len()}})
    }

    fn format_metrics(&mut self) -> String {
        self.hit_count += usize::from(self.fault == Fault::OtherTraffic);
        format!(
            "vllm:kvfence_blocks_total{{operation=\"load\",status=\"hit\"}} {}.0\n\
             vllm:kvfence_blocks_total{{operation=\"store\",status=\"committed\"}} {}.0\n\
             kvfence_adapter_disabled{{reason=\"untested_release\"}} {}.0\n",
            self.hit_count,
            self.stored_count,
            u8::from(self.fault == Fault::Disabled)
        )
    }
}

/// Returns the URL of a server that runs until the test process ends.
fn start_engine(shared_pages: Option<&Arc<Mutex<PageCache>>>, fault: Fault) -> String {
    let mut engine = MockEngine { fault, shared_pages: shared_pages.cloned(), ..MockEngine::default() };
    let server = Server::http("127.0.0.1:0").unwrap();
    let url = format!("http://{}", server.server_addr());
    thread::spawn(move || {
        for mut request in server.incoming_requests() {
            let is_authorized = request.headers().iter().any(|header| header.value == "Bearer key");
            let (status, body) = match request.url() {
                _ if !is_authorized => (401, "invalid API key".to_owned()),
                "/v1/models" => (200, json!({"data": [{"id": "model"}]}).to_string()),
                "/metrics" => (200, engine.format_metrics()),
                "/v1/completions" => match serde_json::from_reader(request.as_reader()) {
                    Ok(body) => (200, engine.complete_prompt(&body).to_string()),
                    Err(error) => (400, error.to_string()),
                },
                _ => (404, String::new()),
            };
            _ = request.respond(Response::from_string(body).with_status_code(status));
        }
    });
    url
}

/// Returns whether the command succeeded, and all that it printed.
fn run_check(first: &str, second: &str, reference: &str) -> (bool, String) {
    let mut command = create_command(&format!(
        "check-engine --engine {first} --engine {second}/v1/ --reference {reference}"
    ));
    let output = command.env("KVFENCE_ENGINE_API_KEY", "key").output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Checks a correct engine and one with `fault` that share a cache.
fn run_check_with_fault(fault: Fault) -> (bool, String) {
    let pages = Arc::default();
    run_check(
        &start_engine(Some(&pages), Fault::None),
        &start_engine(Some(&pages), fault),
        &start_engine(None, Fault::None),
    )
}

fn expect_failure((is_success, output): (bool, String), expected_cause: &str) {
    assert!(!is_success && output.contains(expected_cause) && !output.contains("Passed"), "{output}");
}

#[test]
fn correct_engines_pass_despite_noise() {
    let (is_success, output) = run_check_with_fault(Fault::None);
    assert!(is_success && output.lines().filter(|line| line.starts_with("ok ")).count() == 5, "{output}");
}

#[test]
fn wrong_state_fails_and_names_the_engine() {
    thread::scope(|scope| {
        for fault in [Fault::ShiftPages, Fault::ZeroPage, Fault::SwapPages] {
            scope.spawn(move || {
                let result = run_check_with_fault(fault);
                assert!(result.1.contains("FAILED shared prefixes"), "{}", result.1);
                expect_failure(result, "engine 2 answered");
            });
        }
    });
}

#[test]
fn reference_that_only_loads_is_refused() {
    let pages = Arc::default();
    let [first, second, reference] =
        [Fault::None, Fault::None, Fault::OnlyLoads].map(|fault| start_engine(Some(&pages), fault));
    expect_failure(run_check(&first, &second, &reference), "reference uses kvfence");
}

#[test]
fn each_faulty_setup_is_named() {
    let start_sharing_engine = || start_engine(Some(&Arc::default()), Fault::None);
    let start_plain_engine = || start_engine(None, Fault::None);
    thread::scope(|scope| {
        for (fault, expected_cause) in [
            (Fault::OtherModel, "the same language model"),
            (Fault::Disabled, "untested_release"),
            (Fault::OtherTraffic, "no other requests"),
            (Fault::IgnoreTokens, "engine 2 answered"),
        ] {
            scope.spawn(move || expect_failure(run_check_with_fault(fault), expected_cause));
        }
        let same_url = start_sharing_engine();
        for ([first, second, reference], expected_cause) in [
            ([start_sharing_engine(), start_sharing_engine(), start_plain_engine()], "no hit: engine 2"),
            ([same_url.clone(), same_url, start_plain_engine()], "no hit: engine 2"),
            (
                [start_sharing_engine(), start_plain_engine(), start_plain_engine()],
                "engine 2 stored no block",
            ),
            (
                [start_sharing_engine(), start_sharing_engine(), start_sharing_engine()],
                "reference uses kvfence",
            ),
        ] {
            scope.spawn(move || expect_failure(run_check(&first, &second, &reference), expected_cause));
        }
    });
}

#[test]
fn invalid_arguments_and_refusals_are_named() {
    let url = start_engine(None, Fault::None);
    for (engines, expected_cause) in [
        (format!("--engine {url}"), "found 1 --engine options"),
        (format!("--engine 127.0.0.1:1 --engine {url}"), "expected http://HOST:PORT"),
        (format!("--engine {url} --engine {url}"), "401 Unauthorized: invalid API key"),
    ] {
        expect_error(
            &mut create_command(&format!("check-engine {engines} --reference {url}")),
            expected_cause,
        );
    }
}
