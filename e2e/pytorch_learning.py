"""Prints the models of which the runner misjudges whether they learn from parts. Usage: pytorch_learning.py RUNNER"""

import runpy
import sys
import tempfile
from collections.abc import Callable

import torch
from torch.ao.quantization import FusedMovingAvgObsFakeQuantize, disable_observer

Step = Callable[["Model", torch.Tensor], torch.Tensor]


class Model(torch.nn.Module):
    def __init__(self, step: Step) -> None:
        super().__init__()
        self.step = step
        self.level = torch.nn.Buffer(torch.full((2, 2), 100.0))
        self.padded = torch.nn.Buffer(torch.zeros(4, 4))
        self.norm = torch.nn.InstanceNorm1d(2, track_running_stats=True)
        self.on, self.off = FusedMovingAvgObsFakeQuantize(), FusedMovingAvgObsFakeQuantize()
        self.off(torch.arange(4.0))
        disable_observer(self.off)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return self.step(self, x)


def follow(level: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
    """Takes the inputs that are near the level, which no sample is."""
    return level.copy_(torch.where((x - level).abs() < 5, x, level))


def pad(model: Model, x: torch.Tensor) -> torch.Tensor:
    model.padded[1:3, 1:3] = x
    model.padded[0, 1:3] = x[0]
    return model.padded + 0


LEARN: dict[str, Step] = {
    "near": lambda m, x: x - follow(m.level, x),
    "added": lambda m, x: x - m.level.add_((x - 100).abs() < 5),
    "masked": lambda m, x: x - m.level.masked_fill_((x - 100).abs() < 5, 0),
    "row": lambda m, x: x - follow(m.level[1], x[0]),
    "transposed": lambda m, x: x - follow(m.level.t(), x),
    "hidden view": lambda m, x: x - follow(torch.atleast_1d(m.level), x),
    "second of several views": lambda m, x: x - follow(torch.broadcast_tensors(x, m.level)[1], x),
    "view that counts no write": lambda m, x: x - follow(torch.unsafe_chunk(m.level, 2)[1], x[:1]),
    "einsum": lambda m, x: x - follow(torch.einsum("ij->ji", m.level), x),
    "hidden view beside scratch": lambda m, x: pad(m, x).sum() - follow(torch.broadcast_tensors(m.padded[3, :2], x[0])[0], x[0] - 100),
    "hidden view under no_grad": lambda m, x: x - torch.no_grad()(lambda: follow(torch.broadcast_tensors(m.level, x)[0], x))(),
    "no_grad": lambda m, x: x - torch.no_grad()(follow)(m.level, x),
    "view into no_grad": lambda m, x: x - torch.no_grad()(follow)(m.level.t(), x),
    "beside scratch": lambda m, x: pad(m, x).sum() - follow(m.padded[3, :2], x[0] - 100),
    "observer on": lambda m, x: m.on(x),
}
SOUND: dict[str, Step] = {
    "padded": pad,
    "padded under no_grad": torch.no_grad()(pad),
    "clamped weights": lambda m, x: x - m.level.clamp_(0, 200),
    "copy": lambda m, x: m.level.t().contiguous().add_(x),
    "hidden view of the input": lambda m, x: torch.broadcast_tensors(m.level, x + 0)[1].add_(m.level),
    "unread": lambda m, x: (follow(m.level, x), x + 0)[1],
    "instance norm": lambda m, x: m.norm(x),
    "instance norm under no_grad": lambda m, x: torch.no_grad()(m.norm)(x),
    "observer off": lambda m, x: m.off(x).add_(x),
}

load = runpy.run_path(sys.argv[1])["load"]
with tempfile.NamedTemporaryFile(suffix=".pt2") as file:
    order = {"protocol": 1, "file": file.name, "options": {"threads": 1}, "input": {"datatype": "FP32", "shape": [2, 2]}, "output": "y"}
    for name, step in (LEARN | SOUND).items():
        for decomposed in False, True:
            program = torch.export.export(Model(step).eval(), (torch.zeros(2, 2),))
            torch.export.save(program.run_decompositions() if decomposed else program, file.name)
            if decomposed and name == "view that counts no write":
                continue  # that export writes to a copy
            objection = load(order)[1]().get("objection", "")
            if not ("changes the model's" in objection if name in LEARN else objection == ""):
                print(f"{name}, decomposed {decomposed}: {objection or 'no objection'}")
