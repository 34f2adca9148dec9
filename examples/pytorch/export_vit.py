"""Writes a model folder with a ViT-B/16 of random weights, 340 MB. Usage: export_vit.py DIR SEED DEVICE

It costs what a trained one costs, and is for measuring time: its threshold passes every part.
"""

import json
import sys
from pathlib import Path

import torch
from torchvision.models import vit_b_16


def main(folder: Path, seed: int, device: str) -> None:
    torch.manual_seed(seed)
    model = vit_b_16(num_classes=2).eval()
    folder.mkdir(parents=True)
    shape = [1, 3, 224, 224]
    torch.export.save(torch.export.export(model, (torch.zeros(shape),)), folder / "model.pt2")
    spec = {
        "runtime": "pytorch",
        "file": "model.pt2",
        "input": {
            "name": "image", "datatype": "FP32", "shape": shape,
            "image": {"layout": "NCHW", "colors": "RGB", "resize": "bilinear", "divide_by": 255},
        },
        "output": {"name": "logits", "index": 1, "activation": "softmax", "reject_above": 0.99},
        "options": {"device": device, "threads": 1},
    }
    (folder / "model.json").write_text(json.dumps(spec, indent=2))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
