"""Writes a small exported model, whose score is the mean of its first input less that of its second. Usage: pytorch_models.py DIR"""

import sys
from pathlib import Path

import torch


class Difference(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.gain = torch.nn.Parameter(torch.ones(1))

    def forward(self, top: torch.Tensor, side: torch.Tensor | None = None) -> dict[str, torch.Tensor]:
        mean = top.mean() if side is None else top.mean() - side.float().mean()
        return {"mean": mean * self.gain, "bright": (top > 0.5).nonzero()[:, 0]}


for name, inputs in ("one", (torch.zeros(2),)), ("two", (torch.zeros(2), torch.zeros(1, dtype=torch.uint8))):
    torch.export.save(torch.export.export(Difference(), inputs), Path(sys.argv[1]) / f"{name}.pt2")
