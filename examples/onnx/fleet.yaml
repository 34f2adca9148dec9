# The fleet for trying the example in a lab.
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}]}
