# The sennit program, run as an ordinary user. deploy/compose.yaml makes a cluster of it.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN deploy/release

FROM debian:bookworm-slim
# For health checks.
RUN apt-get update && apt-get install --yes --no-install-recommends curl && rm -r /var/lib/apt/lists/*
# A new volume takes the owner of the folder that it is mounted on.
RUN useradd --system --uid 10001 --user-group sennit \
    && install -d -o sennit -g sennit /var/lib/sennit /var/lib/sennit-cluster
# For a bucket that is reached over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/dist/sennit /usr/local/bin/sennit
USER 10001
EXPOSE 7400 8400 9400
ENTRYPOINT ["sennit"]
CMD ["--help"]
