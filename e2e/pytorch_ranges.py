"""Exports models' last steps, plain and decomposed, and prints each whose range the runner gets wrong. Usage: pytorch_ranges.py RUNNER"""

import math
import runpy
import sys
from collections.abc import Callable
from math import inf

import torch
from torch import Tensor, nn

value_range = runpy.run_path(sys.argv[1])["value_range"]


class Head(nn.Module):
    def __init__(self, function: Callable[[Tensor], Tensor]) -> None:
        super().__init__()
        self.function = function

    def forward(self, x: Tensor) -> Tensor:
        return self.function(x)


def scaled_through_a_view(x: Tensor) -> Tensor:
    chances = x.sigmoid()
    chances[:, 0] *= 100
    return chances


def scaled_after_a_block(x: Tensor) -> Tensor:
    with torch.no_grad():
        chances = x.sigmoid()
        score = chances[:, 0]
    chances *= 100
    return score


HEADS: dict[str, tuple[Callable[[Tensor], Tensor], float, float]] = {
    "softmax": (lambda x: x.softmax(1)[:, 1], 0, 1),
    "log softmax": (lambda x: x.log_softmax(1), -inf, 0),
    "percent": (lambda x: 100 * (1 - x.sigmoid()).amax(1), 0, 100),
    "two sigmoids": (lambda x: x.sigmoid().sigmoid(), 0.5, 0.7311),
    "clamp": (lambda x: (x / 4).clamp(0, 1).flatten(), 0, 1),
    "minimum": (lambda x: torch.minimum(x, torch.tensor(1.0)), -inf, 1),
    "whole minimum": (lambda x: torch.minimum(x, torch.tensor(1)), -inf, 1),
    "no_grad": (torch.no_grad()(lambda x: x.clamp(0, 1)), 0, 1),
    "into no_grad": (lambda x: torch.no_grad()(lambda y, z: y * 100 + z.tanh())(x.sigmoid(), x), -1, 101),
    "tanh": (lambda x: (x.tanh() + 1) / 2, 0, 1),
    "comparison": (lambda x: (x > 0).float(), 0, 1),
    "best score": (lambda x: x.sigmoid().max(1).values, 0, 1),
    "best class": (lambda x: x.sigmoid().max(1).indices.float(), -inf, inf),
    "greater of two": (lambda x: torch.max(x.sigmoid(), x), 0, inf),
    "sum": (lambda x: x.sigmoid().sum(), -inf, inf),
    "silu": (lambda x: x * x.sigmoid(), -inf, inf),
    "odds": (lambda x: x.sigmoid() / (1 - x.sigmoid()), -inf, inf),
    "scaled in place": (lambda x: x.sigmoid().mul_(100), 0, 100),
    "scaled through a view": (scaled_through_a_view, -inf, inf),
}

block = torch.export.export(Head(scaled_after_a_block), (torch.zeros(1, 4),)).module()
if value_range(block.graph.find_nodes(op="output")[0].args[0][0])[1] < 100:
    print("scaled after a block: too narrow")

for name, (function, *want) in HEADS.items():
    plain = torch.export.export(Head(function), (torch.zeros(1, 4),))
    for form, program in ("plain", plain), ("decomposed", plain.run_decompositions()):
        model = program.module()
        got = value_range(model.graph.find_nodes(op="output")[0].args[0][0])
        if not all(math.isclose(a, b, abs_tol=1e-3) for a, b in zip(got, want)):
            print(f"{name}, {form}: {got}")
