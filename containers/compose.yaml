# Three log replicas, two page servers and two PostgreSQL nodes, with TLS. See docs/containers.md.
name: surgepage

x-container: &container
  image: surgepage
  init: true
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  tmpfs: [/tmp]

x-node: &node
  <<: *container
  restart: unless-stopped
  stop_grace_period: 1m
  ulimits: { nofile: 65536 }
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://127.0.0.1:9400/healthz"]

x-postgres: &postgres
  <<: *node
  command: postgres start --dir /var/lib/surgepage/postgres --role auto --listen * --http-address 0.0.0.0:8008
  environment: { SURGEPAGE_CREDENTIAL: postgres }
  shm_size: 1gb
  healthcheck:
    test: [CMD, pg_isready, --host, 127.0.0.1]

services:
  set-up:
    <<: *container
    profiles: [tools]
    build: { context: .., dockerfile: containers/Dockerfile }
    entrypoint: [set-up-cluster, /etc/surgepage]
    command: >-
      --log-replicas log-0,log-1,log-2 --page-servers page-0,page-1
      --archive file:///mnt/archive --cores-per-server 2 --memory-limit 1GiB --no-pinning
    environment: [POSTGRES_PASSWORD]
    volumes: ["config:/etc/surgepage", "archive:/mnt/archive"]

  admin:
    <<: *container
    profiles: [tools]
    volumes: ["config:/etc/surgepage", "archive:/mnt/archive"]

  log-0:
    <<: *node
    command: log-server --id 0
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/log-replica-0 } }
      - log-0:/var/lib/surgepage
      - witnesses:/var/lib/surgepage-witness
      - marks:/run/surgepage-marks
      - archive:/mnt/archive

  log-1:
    <<: *node
    command: log-server --id 1
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/log-replica-1 } }
      - log-1:/var/lib/surgepage
      - witnesses:/var/lib/surgepage-witness
      - marks:/run/surgepage-marks
      - archive:/mnt/archive

  log-2:
    <<: *node
    command: log-server --id 2
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/log-replica-2 } }
      - log-2:/var/lib/surgepage
      - witnesses:/var/lib/surgepage-witness
      - marks:/run/surgepage-marks
      - archive:/mnt/archive

  page-0:
    <<: *node
    command: page-server --id 0
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/page-server-0 } }
      - page-0:/var/lib/surgepage
      - archive:/mnt/archive

  page-1:
    <<: *node
    command: page-server --id 1
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/page-server-1 } }
      - page-1:/var/lib/surgepage
      - archive:/mnt/archive

  postgres-0:
    <<: *postgres
    hostname: postgres-0
    ports: ["127.0.0.1:5440:5432"]
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/postgres } }
      - postgres-0:/var/lib/surgepage
      - archive:/mnt/archive

  postgres-1:
    <<: *postgres
    hostname: postgres-1
    ports: ["127.0.0.1:5441:5432"]
    volumes:
      - { type: volume, source: config, target: /etc/surgepage, read_only: true, volume: { subpath: nodes/postgres } }
      - postgres-1:/var/lib/surgepage
      - archive:/mnt/archive

volumes:
  archive:
  config:
  log-0:
  log-1:
  log-2:
  # In memory, and kept while any replica runs, so that a container's restart is no reboot.
  marks:
    driver_opts: { type: tmpfs, device: tmpfs, o: "uid=740,mode=700" }
  page-0:
  page-1:
  postgres-0:
  postgres-1:
  witnesses:
