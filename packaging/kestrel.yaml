name: kestrel
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: admin
priority: optional
maintainer: Kestrel Axle Works <kestrel@example.com>
umask: 0o022
description: |
  rollout manager for inspection models
  One program for HQ's replicas, the plants' site agents, the inspection
  nodes and the operator's command line, with a systemd unit for each role,
  and the nodes' JPEG decoder.
depends: [adduser]
# Only kestrel-jpeg needs it.
recommends: [libc6 (>= 2.36)]
contents:
  - {src: "${STAGE}/bin/*", dst: /usr/bin/, expand: true}
  - {src: "${STAGE}/libjpeg-turbo", dst: /usr/share/doc/kestrel/licenses/libjpeg-turbo, expand: true}
  - {src: "${STAGE}/*.service", dst: /usr/lib/systemd/system/, expand: true}
  - {src: docs/*.md, dst: /usr/share/doc/kestrel/}
  - {src: monitoring/alerts.yml, dst: /usr/share/kestrel/monitoring/}
  - {src: monitoring/prometheus.yml, dst: /usr/share/kestrel/monitoring/}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
