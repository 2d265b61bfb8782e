# From the repository's root: docker build -f deploy/Dockerfile -t treering .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p treering

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/treering /usr/local/bin/
USER 65532:65532
# IPv4 and IPv6. A node still refuses to start on this address without --credentials or --allow-anonymous.
ENV TREERING_LISTEN=[::]:9400 TREERING_LOG_FORMAT=json
EXPOSE 9400
ENTRYPOINT ["treering"]
CMD ["serve"]
