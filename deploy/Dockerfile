# From the repository root: docker build -f deploy/Dockerfile -t tailwater:0.4.0 .
FROM rust:1.95-bookworm AS build
RUN rustup component add llvm-tools
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY fuzz fuzz
COPY scripts scripts
COPY tools tools
RUN scripts/build-optimized.sh /output/bin/tailwater && strip --strip-debug /output/bin/tailwater

FROM debian:bookworm-slim
# For the object store's certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
COPY --from=build /output/bin/tailwater /usr/local/bin/tailwater
RUN install -d -o 10001 -g 10001 /var/lib/tailwater
USER 10001:10001
WORKDIR /var/lib/tailwater
VOLUME /var/lib/tailwater
# The node refuses to start on this address until it has auth.keys_file or --insecure.
ENV TAILWATER_HTTP_LISTEN=0.0.0.0:4437 TAILWATER_NODE_DATA_DIR=/var/lib/tailwater/data
EXPOSE 4437 4537
ENTRYPOINT ["tailwater"]
CMD ["server"]
