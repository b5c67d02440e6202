# One image for replicas, farms, meters and the operator's commands. See docs/how-to/containers.md.
# From the repository's root: docker build -f deploy/container/Dockerfile -t lowmere .
ARG BASE=debian:bookworm-slim

FROM $BASE AS python
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates python3 tini \
    && rm -rf /var/lib/apt/lists/*

FROM python AS build
RUN apt-get update && apt-get install -y --no-install-recommends curl python3-venv
RUN python3 -m venv /opt/uv && /opt/uv/bin/pip install uv && /opt/uv/bin/uv venv --python python3 /opt/lowmere
COPY . /source
RUN /opt/uv/bin/uv pip install --python /opt/lowmere --compile-bytecode --constraint /source/requirements.lock \
    "/source[server,entsoe,openadr,modbus,mqtt,nem12]"
RUN /opt/lowmere/bin/lowmere-install-etcd && install /source/deploy/container/lowmere-start-replica /opt/lowmere/bin

FROM python
COPY --from=build /opt/lowmere /opt/lowmere
# Any user of group 0 can write to these, so the image also runs under an id that its platform picks.
RUN useradd --uid 10001 --gid 0 --home-dir /data lowmere && install -d -m 770 -o lowmere /data /outside
ENV PATH=/opt/lowmere/bin:$PATH HOME=/data NUMBA_CACHE_DIR=/data/cache XDG_STATE_HOME=/outside
USER 10001
WORKDIR /data
ENTRYPOINT ["tini", "--"]
CMD ["lowmere-start-replica"]
