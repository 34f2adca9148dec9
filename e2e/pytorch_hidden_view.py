"""Prints the runner's objection to a model that learns through a view which no operator's schema admits."""

import runpy
import sys
import tempfile

import torch


class Model(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.level = torch.nn.Buffer(torch.full((2, 2), 100.0))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        level, x = torch.broadcast_tensors(self.level, x)
        return x - level.copy_(torch.where((x - level).abs() < 5, x, level))


load = runpy.run_path(sys.argv[1])["load"]
with tempfile.NamedTemporaryFile(suffix=".pt2") as file:
    torch.export.save(torch.export.export(Model().eval(), (torch.zeros(2, 2),)), file.name)
    order = {"protocol": 1, "file": file.name, "options": {"threads": 1}, "input": {"datatype": "FP32", "shape": [2, 2]}, "output": "y"}
    print(load(order)[1]().get("objection", ""), end="")
