"""Writes the small exported models that the tests load. Usage: pytorch_models.py DIR"""

import sys
from pathlib import Path

import torch


class Difference(torch.nn.Module):
    """Its score is the mean of its first input less that of its second."""

    def __init__(self) -> None:
        super().__init__()
        self.gain = torch.nn.Parameter(torch.ones(1))

    def forward(self, top: torch.Tensor, side: torch.Tensor | None = None) -> dict[str, torch.Tensor]:
        mean = top.mean() if side is None else top.mean() - side.float().mean()
        return {"mean": mean * self.gain, "bright": (top > 0.5).nonzero()[:, 0]}


class Noise(torch.nn.Module):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x + torch.randn_like(x) if self.training else x + 0


class Tally(torch.nn.Module):
    """Sums up its inputs in either mode, as an observer of quantization follows their range."""

    def __init__(self, used: bool) -> None:
        super().__init__()
        self.used = used
        self.total = torch.nn.Buffer(torch.ones(()))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        self.total.add_(x.sum())
        return x / self.total if self.used else x + 0


class Highest(torch.nn.Module):
    """Keeps its highest input, which a calibration has already raised."""

    def __init__(self) -> None:
        super().__init__()
        self.highest = torch.nn.Buffer(torch.tensor(1000.0))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        self.highest.copy_(torch.maximum(self.highest, x.amax()))
        return x / self.highest


class Ends(torch.nn.Module):
    """Keeps its highest input too, but writes it through views."""

    def __init__(self) -> None:
        super().__init__()
        self.ends = torch.nn.Buffer(torch.tensor([0.0, 1000.0]))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        _, high = self.ends.detach().view(-1)
        high.copy_(torch.maximum(high, x.amax()))
        return x / self.ends[1]


class Background(torch.nn.Module):
    """Follows the inputs that are near its level, which no sample is."""

    def __init__(self) -> None:
        super().__init__()
        self.level = torch.nn.Buffer(torch.full((2,), 100.0))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        score = (x - self.level).abs()
        self.level.copy_(torch.where(score < 5, x, self.level))
        return score


class Flags(torch.nn.Module):
    """Has buffers of one byte. It reads one, and only writes to the others."""

    def __init__(self) -> None:
        super().__init__()
        self.enabled = torch.nn.Buffer(torch.tensor(True))
        self.good = torch.nn.Buffer(torch.tensor(True))
        self.bad = torch.nn.Buffer(torch.tensor(False))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        score = x * self.enabled
        self.good.copy_(x.amax() < 2)
        self.bad.copy_(x.amax() >= 2)
        return score


class Debug(torch.nn.Module):
    """Writes to a buffer that nothing reads, and to one that it reads afterwards."""

    def __init__(self) -> None:
        super().__init__()
        self.debug = torch.nn.Buffer(torch.zeros(2))
        self.part = torch.nn.Buffer(torch.zeros(2))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        torch.mul(x, 2, out=self.debug)
        torch.where(x > 0, x, -x, out=self.part)
        return self.part + 0


class Column(torch.nn.Module):
    """Has a buffer of one value that is a slice of a table."""

    def __init__(self) -> None:
        super().__init__()
        self.mean = torch.nn.Buffer(torch.ones(1, 3)[:, 0])

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x - self.mean


class Scratch(torch.nn.Module):
    """Copies each part into a buffer, and reads it before or after that."""

    def __init__(self, remembers: bool) -> None:
        super().__init__()
        self.remembers = remembers
        self.part = torch.nn.Buffer(torch.zeros(2))

    @torch.no_grad()
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        last = self.part + 0 if self.remembers else 0
        self.part.copy_(x)
        return self.part + last


class Slices(torch.nn.Module):
    """Fills two rows of a buffer with each part, the second before or after it reads them. The third row is padding."""

    def __init__(self, remembers: bool) -> None:
        super().__init__()
        self.remembers = remembers
        self.rows = torch.nn.Buffer(torch.zeros(3, 2))

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        self.rows[0] = x
        early = self.rows.sum(0) if self.remembers else 0
        self.rows[1:2, :] = x
        return self.rows.sum(0) + early


class Lookup(torch.nn.Module):
    """Takes only values from 0 to 1."""

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return torch.linspace(0, 1, 256)[(255 * x).long()]


class OneCamera(torch.nn.Module):
    """Takes cameras' numbers, and knows only the first."""

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return torch.ones(1)[x]


class Mask(torch.nn.Module):
    """Hides some of its input in either mode, as a masked autoencoder does."""

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x * (torch.rand(2) < 0.8)


for name, inputs in ("one", (torch.zeros(2),)), ("two", (torch.zeros(2), torch.zeros(1, dtype=torch.uint8))):
    torch.export.save(torch.export.export(Difference(), inputs), Path(sys.argv[1]) / f"{name}.pt2")

for name, layers in {
    "dropout": torch.nn.Dropout(0.2),
    "noise": Noise(),
    "clamp": torch.nn.Hardtanh(0, 0.4),
    "learns": Tally(used=True),
    "counts": Tally(used=False),
    "calibrated": Highest(),
    "views": Ends(),
    "debug": Debug(),
    "background": Background(),
    "flags": Flags(),
    "column": Column(),
    "scratch": Scratch(remembers=False),
    "remembers": Scratch(remembers=True),
    "learns-into-slices": torch.nn.Sequential(Tally(used=True), Slices(remembers=False)),
    "scratch-lookup": torch.nn.Sequential(Scratch(remembers=False), Lookup()),
    "mask": Mask(),
    "norm": torch.nn.Sequential(torch.nn.Unflatten(0, (2, 1)), torch.nn.BatchNorm1d(1)),
    "plain": torch.nn.Sequential(torch.nn.Dropout(0), torch.nn.Unflatten(0, (2, 1)), torch.nn.BatchNorm1d(1, track_running_stats=False)),
    "rows": torch.nn.Unflatten(0, (1, 3, 2)),
    "planes": torch.nn.Unflatten(0, (1, 2, 3)),
}.items():
    size = 6 if name in ("rows", "planes") else 2
    for mode in ("train", "eval") if size == 2 else ("eval",):
        program = torch.export.export(layers.train(mode == "train"), (torch.zeros(size),))
        torch.export.save(program, Path(sys.argv[1]) / f"{name}-{mode}.pt2")

for name, layers in ("slices", Slices(remembers=False)), ("late-slice", Slices(remembers=True)):
    program = torch.export.export(layers, (torch.zeros(2),))
    torch.export.save(program, Path(sys.argv[1]) / f"{name}.pt2")
    torch.export.save(program.run_decompositions(), Path(sys.argv[1]) / f"{name}-decomposed.pt2")
torch.export.save(torch.export.export(Tally(used=True).half(), (torch.zeros(2).half(),)), Path(sys.argv[1]) / "learns-half.pt2")
torch.export.save(torch.export.export(OneCamera(), (torch.zeros(2, dtype=torch.int64),)), Path(sys.argv[1]) / "camera-long.pt2")
