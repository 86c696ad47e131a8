// Stores and restores prompts through the C library, verifies every byte, and prints the median time of each call.
// Usage: round_trip SEEDS [BLOCK_BYTES [BLOCK_COUNT [PROMPT_COUNT]]]. docs/c.md has the command that compiles it.
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <numeric>
#include <random>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "kvfence.h"

template <typename T> using Handle = std::unique_ptr<T, void (*)(T *)>;

// Calls a function whose last parameter receives a handle. Returns the handle, or throws the error.
template <typename T, typename Function, typename... Arguments>
Handle<T> create_handle(void (*free_handle)(T *), Function function, Arguments... arguments) {
    T *output;
    Handle<KvfenceError> error(function(arguments..., &output), kvfence_error_free);
    if (error) throw std::runtime_error(kvfence_error_get_message(error.get()));
    return {output, free_handle};
}

KvfenceString to_string(std::string_view text) { return {text.data(), text.size()}; }

// Runs a call, and appends its microseconds to `times`. An engine would compute the blocks behind a shorter prefix.
template <typename... Arguments>
void run_call(std::vector<double> &times, size_t expected_blocks, Arguments... arguments) {
    auto start = std::chrono::steady_clock::now();
    auto outcome = create_handle(kvfence_outcome_free, arguments...);
    size_t prefix_blocks = kvfence_outcome_get_prefix_blocks(outcome.get());
    times.push_back(std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
    if (prefix_blocks != expected_blocks) {
        throw std::runtime_error("the prefix ends at block " + std::to_string(prefix_blocks) + ": " +
                                 kvfence_reason_get_name(kvfence_outcome_get_reason(outcome.get(), prefix_blocks)));
    }
}

double compute_median(std::vector<double> times) {
    std::sort(times.begin(), times.end());
    return times.at(times.size() / 2);
}

int main(int argument_count, char **arguments) try {
    if (argument_count < 2) throw std::runtime_error("expected SEEDS [BLOCK_BYTES [BLOCK_COUNT [PROMPT_COUNT]]]");
    auto get_count = [&](int index, size_t fallback) {
        return index < argument_count ? std::stoul(arguments[index]) : fallback;
    };
    size_t block_bytes = get_count(2, 2 << 20), block_count = get_count(3, 8), prompt_count = get_count(4, 1);

    KvfenceClientOptions client_options{};
    client_options.size = sizeof client_options;
    client_options.seeds = arguments[1];
    client_options.token = std::getenv("KVFENCE_TOKEN");
    // This program fails on any miss, so it waits for a slow node. An engine keeps the default.
    client_options.stall_timeout_us = 5'000'000;
    auto client = create_handle(kvfence_client_free, kvfence_client_create, &client_options);

    KvfenceIdentityOptions fields{};
    fields.size = sizeof fields;
    fields.tenant = to_string("acme");
    fields.model_version = to_string("m-2027-01");
    fields.layout = to_string("fp8-tp1");
    fields.block_tokens = 256;
    fields.block_bytes = block_bytes;
    auto identity = create_handle(kvfence_identity_free, kvfence_identity_create, &fields);

    KvfenceCallOptions options{};
    options.size = sizeof options;
    options.timeout_us = 10'000'000;

    std::vector<uint32_t> tokens(block_count * fields.block_tokens);
    std::vector<uint8_t> state(block_count * block_bytes), restored(state.size());
    std::vector<double> store_times, lookup_times, restore_times;
    std::random_device random;
    for (size_t index = 0; index < prompt_count; index++) {
        // A new prompt, and a stand-in for the state that an engine computes from it.
        tokens.at(0) = random();
        tokens.at(1) = random();
        std::iota(state.begin(), state.end(), static_cast<uint8_t>(index));
        auto keys = create_handle(kvfence_keys_free, kvfence_keys_derive, identity.get(), tokens.data(), tokens.size(),
                                  nullptr, 0);

        run_call(store_times, block_count, kvfence_store, client.get(), keys.get(), state.data(), state.size(),
                 &options);
        run_call(lookup_times, block_count, kvfence_lookup, client.get(), keys.get(), &options);
        run_call(restore_times, block_count, kvfence_restore, client.get(), keys.get(), restored.data(),
                 restored.size(), &options);
        if (restored != state) throw std::runtime_error("the restored bytes differ from the stored ones");
    }
    std::printf("verified %zu blocks; median microseconds: store %.1f, lookup %.1f, restore %.1f\n",
                prompt_count * block_count, compute_median(store_times), compute_median(lookup_times),
                compute_median(restore_times));
} catch (const std::exception &error) {
    std::fprintf(stderr, "round_trip: %s\n", error.what());
    return 1;
}
