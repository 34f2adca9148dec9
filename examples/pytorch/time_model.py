"""Times a model folder's model with no node around it, at 40 calls a second. Usage: time_model.py DIR DEVICE"""

import statistics
import sys
import time
from pathlib import Path

import torch
from torch.export.passes import move_to_device_pass


@torch.inference_mode()
def main(folder: Path, device: str) -> None:
    torch.set_num_threads(1)
    model = move_to_device_pass(torch.export.load(folder / "model.pt2"), device).module()
    frame = torch.rand(1, 3, 224, 224)
    times = []
    for _ in range(403):
        start = time.perf_counter()
        model(frame.to(device)).cpu()
        times.append(time.perf_counter() - start)
        time.sleep(max(0, 1 / 40 - times[-1]))
    percentiles = statistics.quantiles(times[3:], n=100)  # a node warms a model up with three calls
    print(f"called directly: median {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
