"""Exports layers in both modes, plain and decomposed, and prints each that the runner misjudges. Usage: pytorch_modes.py RUNNER"""

import runpy
import sys
from collections.abc import Callable

import torch
from torch import Tensor, nn

training_step = runpy.run_path(sys.argv[1])["training_step"]


class Step(nn.Module):
    """Applies a function in training, and unless it is told otherwise, only then."""

    def __init__(self, function: Callable[[Tensor], Tensor], always: bool = False) -> None:
        super().__init__()
        self.function, self.always = function, always

    def forward(self, x: Tensor) -> Tensor:
        return self.function(x) if self.training or self.always else x + 1


class Attention(nn.Module):
    def __init__(self, dropout: float) -> None:
        super().__init__()
        self.attention = nn.MultiheadAttention(4, 1, dropout=dropout, batch_first=True)

    def forward(self, x: Tensor) -> Tensor:
        return self.attention(x, x, x, need_weights=False)[0]


DIFFER = {
    "dropout": nn.Dropout(0.2),
    "dropout of channels": nn.Dropout1d(0.2),
    "batch norm": nn.BatchNorm1d(3),
    "instance norm with statistics": nn.InstanceNorm1d(3, track_running_stats=True),
    "attention": Attention(0.2),
    "rrelu": nn.RReLU(),
    "depth by bernoulli": Step(lambda x: x * x.new_empty((2, 1, 1)).bernoulli_(0.8)),
    "depth by floor": Step(lambda x: x * (0.8 + torch.rand(2, 1, 1)).floor_()),
    "noise": Step(lambda x: x + torch.randn_like(x)),
    "depth by comparison": Step(lambda x: x * (torch.rand(2, 1, 1) < 0.8)),
}
SAME = {
    "no dropout": nn.Dropout(0),
    "attention without dropout": Attention(0),
    "instance norm": nn.InstanceNorm1d(3, affine=True),
    "batch norm without statistics": nn.BatchNorm1d(3, track_running_stats=False),
    "group norm": nn.GroupNorm(1, 3),
    "lstm": nn.LSTM(4, 2),
}
ON_PURPOSE = {
    "an autoencoder's sample": Step(lambda x: x + 0.01 * torch.randn_like(x), always=True),
    "shuffled patches": Step(lambda x: x[:, torch.rand(3).argsort()].sum(1), always=True),
}

for name, layer in (DIFFER | SAME | ON_PURPOSE).items():
    for training in False, True:
        plain = torch.export.export(layer.train(training), (torch.zeros(2, 3, 4),))
        for form, program in ("plain", plain), ("decomposed", plain.run_decompositions()):
            step = training_step(program, False)
            if (step is not None) != (training and name in DIFFER or name in ON_PURPOSE):
                print(f"{name}, {form}, training={training}: {step or 'taken'}")
            if name in ON_PURPOSE and training_step(program, True):
                print(f"{name}, {form}: refused although it is said to be random")
