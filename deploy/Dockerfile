# From the repository root: docker build --file deploy/Dockerfile --tag kvfence:0.4.0 .
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
RUN cargo build --release --locked --package kvfence

FROM debian:bookworm-slim
COPY --from=build /source/target/release/kvfence /usr/local/bin/kvfence
USER 65532:65532
ENV KVFENCE_LOG_FORMAT=json
# Coordinator, node and admin HTTP.
EXPOSE 7400 7401 7501
ENTRYPOINT ["kvfence"]
CMD ["--help"]
