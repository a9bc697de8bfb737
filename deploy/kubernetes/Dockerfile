# From the top of the repository: docker build -f deploy/kubernetes/Dockerfile -t paceline .
FROM debian:13 AS build
COPY . /src
WORKDIR /src
RUN ./dev wheel

# It runs servers. Workers' images start from it, and add their code.
FROM debian:13-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates python3-venv && rm -rf /var/lib/apt/lists/*
COPY --from=build /src/dist /tmp/dist
RUN python3 -m venv /opt/paceline && /opt/paceline/bin/pip install --no-cache-dir /tmp/dist/*.whl
RUN useradd --uid 10000 --user-group paceline
ENV PATH=/opt/paceline/bin:$PATH
USER 10000
CMD ["paceline", "host"]
