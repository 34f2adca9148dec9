name: kestrel-example
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: admin
priority: optional
maintainer: Kestrel Axle Works <kestrel@example.com>
umask: 0o022
description: |
  example models and camera for trying out kestrel
  Three small defect classifiers with their rollout files, and a program that
  plays a plant's camera stations and quality lab.
depends: [kestrel]
contents:
  - {src: "${STAGE}/camera", dst: /usr/lib/kestrel/camera, expand: true}
  - {src: examples/onnx/v1/, dst: /usr/share/kestrel/example/v1/}
  - {src: examples/onnx/v2/, dst: /usr/share/kestrel/example/v2/}
  - {src: examples/onnx/v3/, dst: /usr/share/kestrel/example/v3/}
  - {src: "examples/onnx/v?.yaml", dst: /usr/share/kestrel/example/}
