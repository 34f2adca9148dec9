"""Writes frames into a folder, with the tensors that training code would make of them with Pillow and OpenCV.

Usage: pictures_reference.py FOLDER SEED PICTURE...

Besides the pictures given, it draws some of random sizes from the seed, and saves them in every format that a node takes.
It prints a JSON list of models, each with its input's description and its cases.
"""
import io
import json
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cv2
import numpy as np
from PIL import Image

PILLOW_FILTERS = {True: Image.BILINEAR, "pillow-bilinear": Image.BILINEAR, "pillow-bicubic": Image.BICUBIC, "pillow-lanczos": Image.LANCZOS}
IMAGENET = {"divide_by": 255, "mean": [0.485, 0.456, 0.406], "std": [0.229, 0.224, 0.225]}
Recipe = dict[str, Any]


@dataclass
class Frame:
    """A file, or if raw is set, that array's bytes."""

    path: Path
    raw: np.ndarray | None = None
    deep: bool = False

    def read(self, opencv: bool, gray: bool) -> np.ndarray:
        """Returns gray or RGB levels."""
        if self.raw is not None:
            levels = self.raw if self.raw.ndim == 2 else self.raw[..., ::-1]
        elif opencv or self.deep:
            levels = cv2.imread(str(self.path), cv2.IMREAD_ANYDEPTH | cv2.IMREAD_ANYCOLOR)
            levels = levels if levels.ndim == 2 else levels[..., ::-1]
        else:
            levels = np.asarray(Image.open(self.path).convert("RGB"))
        levels = np.ascontiguousarray(levels)
        if levels.ndim == 2:
            return levels if gray else np.stack([levels] * 3, axis=-1)
        if not gray:
            return levels
        return cv2.cvtColor(levels, cv2.COLOR_RGB2GRAY) if opencv or self.deep else np.asarray(Image.fromarray(levels).convert("L"))


def resize(levels: np.ndarray, width: int, height: int, how: str | bool) -> np.ndarray:
    if how == "bilinear":
        return cv2.resize(levels, (width, height), interpolation=cv2.INTER_LINEAR)
    if levels.dtype == np.uint8:
        return np.asarray(Image.fromarray(levels).resize((width, height), PILLOW_FILTERS[how]))
    if levels.ndim == 3:
        return np.stack([resize(levels[..., c], width, height, how) for c in range(3)], axis=-1)
    return np.asarray(Image.fromarray(levels.astype(np.int32)).resize((width, height), PILLOW_FILTERS[how]))


def fit(levels: np.ndarray, width: int, height: int, recipe: Recipe) -> np.ndarray:
    if crop := recipe.get("crop"):
        levels = levels[crop["y"]:crop["y"] + crop["height"], crop["x"]:crop["x"] + crop["width"]]
    h, w = levels.shape[:2]
    if "resize" not in recipe:
        return levels
    if recipe.get("letterbox"):
        ratio = min(width / w, height / h)
        w, h = round(w * ratio), round(h * ratio)
        left, top = (width - w) // 2, (height - h) // 2
        return cv2.copyMakeBorder(resize(levels, w, h, recipe["resize"]), top, height - h - top, left, width - w - left,
                                  cv2.BORDER_CONSTANT, value=[recipe.get("pad", 114)] * 3)
    to = recipe.get("resize_to", {"width": width, "height": height})
    w, h = (int(to * w / min(w, h)), int(to * h / min(w, h))) if isinstance(to, int) else (to["width"], to["height"])
    left, top = round((w - width) / 2), round((h - height) / 2)
    return resize(levels, w, h, recipe["resize"])[top:top + height, left:left + width]


def tensor(frame: Frame, width: int, height: int, recipe: Recipe) -> np.ndarray:
    levels = fit(frame.read(recipe.get("resize") == "bilinear", recipe["colors"] == "gray"), width, height, recipe)
    values = levels.reshape(height, width, -1).astype(np.float32)
    if frame.deep:
        values *= np.float32(255 / (2 ** recipe.get("bits", 16) - 1))
    if recipe["colors"] == "BGR":
        values = values[..., ::-1]
    if "divide_by" in recipe:
        values = (values / np.float32(recipe["divide_by"]) - np.float32(recipe.get("mean", 0))) / np.float32(recipe.get("std", 1))
    return (values.transpose(2, 0, 1) if recipe["layout"] == "NCHW" else values)[None]


def draw(rng: np.random.Generator, width: int, height: int) -> np.ndarray:
    """Blotches of strong colors, under noise and thin scratches."""
    levels = cv2.resize(rng.integers(0, 256, (7, 9, 3), np.uint8), (width, height), interpolation=cv2.INTER_CUBIC)
    levels = np.clip(levels + rng.normal(0, 12, levels.shape), 0, 255).astype(np.uint8)
    for _ in range(20):
        ends = rng.integers(0, (width, height), (2, 2)).tolist()
        cv2.line(levels, tuple(ends[0]), tuple(ends[1]), rng.choice([0, 255], 3).tolist())
    return levels


def without_huffman_tables(jpeg: bytes) -> bytes:
    """Returns the picture as a frame of an MJPEG stream."""
    kept, at = jpeg[:2], 2
    while jpeg[at + 1] != 0xDA:
        end = at + 2 + int.from_bytes(jpeg[at + 2:at + 4], "big")
        kept += jpeg[at:end] if jpeg[at + 1] != 0xC4 else b""
        at = end
    return kept + jpeg[at:]


def drawn_frames(folder: Path, rng: np.random.Generator) -> list[Frame]:
    frames: list[Frame] = []

    def picture() -> np.ndarray:
        return draw(rng, int(rng.integers(100, 700)), int(rng.integers(100, 700)))

    def keep(name: str, data: bytes, raw: np.ndarray | None = None, deep: bool = False) -> None:
        (folder / name).write_bytes(data)
        frames.append(Frame(folder / name, raw, deep))

    def saved(levels: np.ndarray, mode: str, kind: str, **options: Any) -> bytes:
        file = io.BytesIO()
        Image.fromarray(levels).convert(mode).save(file, kind, **options)
        return file.getvalue()

    for subsampling in range(3):
        keep(f"subsampling-{subsampling}.jpg", saved(picture(), "RGB", "JPEG", quality=int(rng.integers(40, 100)), subsampling=subsampling))
    keep("five-megapixels.jpg", saved(draw(rng, 2448, 2048), "RGB", "JPEG", quality=90))
    keep("stream.mjpeg", without_huffman_tables(saved(picture(), "RGB", "JPEG", subsampling=1)))
    keep("padded.jpg", saved(picture(), "RGB", "JPEG") + bytes(1000))
    keep("gray.jpg", saved(picture(), "L", "JPEG"))
    for mode in ("RGB", "L", "P"):
        for kind in ("PNG", "BMP", "TIFF"):
            keep(f"{mode}.{kind}", saved(picture(), mode, kind))
    keep("opaque-alpha.png", saved(picture(), "RGBA", "PNG"))
    keep("packbits.tiff", saved(picture(), "RGB", "TIFF", compression="packbits"))
    for kind in (".jpg", ".png", ".bmp", ".tiff"):
        keep("opencv" + kind, cv2.imencode(kind, picture())[1].tobytes())
    for name, levels in (("color", picture()), ("gray", picture()[..., 0])):
        keep(name + ".raw", levels.tobytes(), levels)
        # The margins keep a filter's overshoot within 12 bits, where the libraries would not limit it.
        deep = (levels.astype(np.uint16) * 8 + rng.integers(1000, 1008, levels.shape)).astype(np.uint16)
        keep(name + "-12-bit.raw", deep.tobytes(), deep, deep=True)
        for kind in (".png", ".tiff"):
            keep(name + "-12-bit" + kind, cv2.imencode(kind, deep)[1].tobytes(), deep=True)
    return frames


def recipes(rng: np.random.Generator) -> list[tuple[int, int, Recipe]]:
    def side(least: int, most: int) -> int:
        return int(rng.integers(least, most))

    planar, crop = {"layout": "NCHW", "colors": "RGB", "divide_by": 255}, {"x": side(0, 30), "y": side(0, 30), "width": 61, "height": 47}
    listed: list[tuple[int, int, Recipe]] = [
        (61, 47, {**planar, "crop": crop}),
        (side(20, 200), side(20, 200), {**planar, "crop": crop, "resize": "bilinear"}),
        (224, 224, {**planar, **IMAGENET, "resize": True, "resize_to": 256}),
        (side(20, 90), side(20, 90), {**planar, "resize": "pillow-bicubic", "resize_to": {"width": 101, "height": 96}}),
        (320, 256, {**planar, "resize": "bilinear", "letterbox": True}),
        (side(60, 200), side(60, 200), {"layout": "NHWC", "colors": "BGR", "resize": True, "letterbox": True, "pad": 0}),
        (side(20, 200), side(20, 200), {**planar, "resize": "pillow-lanczos", "bits": 12}),
    ]
    for how in ("bilinear", "pillow-bilinear"):
        listed.append((side(20, 300), side(20, 300), {**planar, "colors": "gray", "resize": how, "bits": 12}))
        listed.append((side(20, 300), side(20, 300), {**planar, "layout": "NHWC", "colors": "BGR", "resize": how}))
    return [(width, height, {**recipe, "raw": "BGR"}) for width, height, recipe in listed]


def main() -> None:
    folder, rng = Path(sys.argv[1]), np.random.default_rng(int(sys.argv[2]))
    frames = [Frame(Path(path)) for path in sys.argv[3:]] + drawn_frames(folder, rng)
    models = []
    for number, (width, height, recipe) in enumerate(recipes(rng)):
        cases = []
        for frame in frames:
            if frame.deep and recipe.get("letterbox"):
                continue
            want, path = tensor(frame, width, height, recipe), folder / f"{number}-{len(cases)}.want"
            path.write_bytes(want.tobytes() if "divide_by" in recipe else want.astype(np.uint8).tobytes())
            # Eight bits must agree exactly. Deeper levels may differ by two: one for making gray, and one for resizing.
            allowed = 2.1 / (2 ** recipe.get("bits", 16) - 1) / min(recipe.get("std", [1])) if frame.deep else 0
            cases.append({"frame": str(frame.path), "want": str(path), "allowed": allowed,
                          "datatype": "BYTES" if frame.raw is None else frame.raw.dtype.name.upper(),
                          "shape": [1] if frame.raw is None else frame.raw.shape})
        models.append({"input": {"name": "x", "datatype": "FP32" if "divide_by" in recipe else "UINT8", "shape": want.shape, "image": recipe},
                       "cases": cases})
    json.dump(models, sys.stdout)


if __name__ == "__main__":
    main()
