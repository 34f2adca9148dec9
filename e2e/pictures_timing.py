"""Times what training code does to a 5-megapixel JPEG, for BenchmarkFiveMegapixelFrame.

Usage: pictures_timing.py FILE          writes such a frame
       pictures_timing.py FILE WAY      prints the median milliseconds from the file's bytes to a tensor of floats
"""
import io
import statistics
import sys
import time
from pathlib import Path

import cv2
import numpy as np
from PIL import Image

from pictures_reference import draw


def opencv(jpeg: bytes, size: tuple[int, int]) -> np.ndarray:
    return cv2.resize(cv2.imdecode(np.frombuffer(jpeg, np.uint8), cv2.IMREAD_COLOR), size)


def stretch(jpeg: bytes) -> np.ndarray:
    return cv2.dnn.blobFromImage(opencv(jpeg, (256, 256)), 1 / 255, swapRB=True)


def letterbox(jpeg: bytes) -> np.ndarray:
    padded = cv2.copyMakeBorder(opencv(jpeg, (640, 535)), 52, 53, 0, 0, cv2.BORDER_CONSTANT, value=(114, 114, 114))
    return cv2.dnn.blobFromImage(padded, 1 / 255, swapRB=True)


def pillow(jpeg: bytes) -> np.ndarray:
    levels = np.asarray(Image.open(io.BytesIO(jpeg)).resize((256, 256), Image.BILINEAR))
    return np.ascontiguousarray(levels.transpose(2, 0, 1), np.float32) / 255


def main(path: Path, way: str | None = None) -> None:
    if way is None:
        # The blur leaves about the noise of a camera, and a file of about 1 MB.
        levels = cv2.GaussianBlur(draw(np.random.default_rng(1), 2448, 2048), (3, 3), 0.9)
        Image.fromarray(levels).save(path, quality=90)
        return
    jpeg, prepare, times = path.read_bytes(), {"stretch": stretch, "letterbox": letterbox, "pillow": pillow}[way], []
    for _ in range(50):
        began = time.perf_counter()
        prepare(jpeg)
        times.append(time.perf_counter() - began)
    print(1000 * statistics.median(times))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
