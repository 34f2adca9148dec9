name: kestrel-onnx
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: admin
priority: optional
maintainer: Kestrel Axle Works <kestrel@example.com>
umask: 0o022
description: |
  ONNX runner for kestrel's inspection nodes
  Runs each loaded ONNX model in a process of its own. ONNX Runtime for the
  CPU is included.
depends: [kestrel, libc6 (>= 2.36)]
contents:
  - {src: "${STAGE}/kestrel-onnx", dst: /usr/lib/kestrel/kestrel-onnx, expand: true}
  - {src: "${STAGE}/lib/", dst: /usr/lib/kestrel/, expand: true}
  - {src: "${STAGE}/licenses/", dst: /usr/share/doc/kestrel-onnx/licenses, type: tree, expand: true}
