# Needs key.json, api-token and network.json in /etc/tuvara: see docs/operate/deployment.md.
services:
  tuvara:
    build:
      context: ../..
      dockerfile: deploy/container/Containerfile
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
      core: 0 # A core dump would contain the key and the shares.
    # A chain node in this project reaches the API at http://tuvara:7401. Do not publish that port.
    command: [run, "--api=0.0.0.0:7401", --api-allowed-host=tuvara]
    ports: ["7400:7400"]
    environment:
      TUVARA_ADVERTISE: auto:7400 # The port on the host.
      TUVARA_API_TOKEN_FILE: /run/secrets/tuvara-api-token
    secrets: [tuvara-key, tuvara-api-token]
    volumes:
      - /etc/tuvara/network.json:/etc/tuvara/network.json:ro
      - tuvara-data:/var/lib/tuvara

secrets:
  tuvara-key:
    file: /etc/tuvara/key.json
  tuvara-api-token:
    file: /etc/tuvara/api-token

volumes:
  tuvara-data:
