"""Takes all but 300 MB of a GPU's free memory, says so, and keeps it until it is killed. Usage: fill_gpu.py DEVICE"""

import signal
import sys

import torch


def main(device: str) -> None:
    free, _ = torch.cuda.mem_get_info(device)
    taken = torch.empty(free - 300_000_000, dtype=torch.uint8, device=device)
    print(f"took {taken.numel() // 1_000_000} MB of the GPU", flush=True)
    signal.pause()


if __name__ == "__main__":
    main(sys.argv[1])
