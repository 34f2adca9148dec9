# Frames that take a whole line

Two known issues were said to have no fix. The arguments were tried against each rule that a node or a station could follow, and both stand.

**As many crashing frames as a line has nodes.** A node warns its mates of a frame that has crashed it, so one frame costs at most two nodes, and never the last. A new frame has no such history.

| The last node could | But then |
|---|---|
| Refuse new parts while its mates reload | The line stops for certain, after every single crash |
| Refuse frames that look like the one before | A glare that lasts would stop the line although the model may take those frames, and nothing says what about a frame crashes a model |
| Try each frame on its second version first | That is another model, so its survival shows nothing, and one-slot nodes have none |

**A frame that kills the node itself.** Models and JPEGs run in child processes, so it takes a fault of the machine, such as its memory running out. The node sends no warning. Its mate and the station
see a connection break with a part in hand, just as at a power cut. If they gave that part up, each ordinary crash of a node would cost a verdict on a line of two. If a node announced each part before it took it, its mate would still not know which of the two had happened.

Neither gives a wrong verdict. The two tests in `e2e/frames_test.go` now assert what a plant sees: sound parts are refused with 503 or not at all answered, never called bad, and the line judges again as soon as one node is back.
