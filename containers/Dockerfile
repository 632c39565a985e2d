# One image for every kind of node. Build it from the repository's root:
#   docker build --file containers/Dockerfile --tag surgepage .
FROM rust:1.95-trixie AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package surgepage

FROM postgres:18-trixie
# A new volume takes the owner of its mount point.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -r /var/lib/apt/lists \
    && useradd --system --uid 740 --user-group surgepage \
    && install --directory --owner surgepage --group surgepage /etc/surgepage /mnt/archive \
        /run/surgepage-marks /var/lib/surgepage /var/lib/surgepage-witness
COPY --from=build /source/target/release/surgepage /source/containers/set-up-cluster /usr/local/bin/
ENV SURGEPAGE_CLUSTER=/etc/surgepage/cluster.toml \
    SURGEPAGE_LOG_FORMAT=json \
    SURGEPAGE_MARK_DIR=/run/surgepage-marks \
    SURGEPAGE_WITNESS_DIR=/var/lib/surgepage-witness
USER 740
STOPSIGNAL SIGTERM
ENTRYPOINT ["surgepage"]
