"""A camera station that uses the stock tritonclient. Usage: triton_station.py HOST:PORT GOOD.png DEFECTIVE.png

It sends parts without a pause in every way that the client can, until its stdin closes. Whenever the version that
answers one of those ways changes, it prints the way and the version. Any error or wrong verdict ends it.
"""

import asyncio
import itertools
import select
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import tritonclient.http as triton
import tritonclient.http.aio as triton_aio
from tritonclient.utils import InferenceServerException

Infer = Callable[..., triton.InferResult]


def make_input(form: str, png: bytes, defective: bool) -> triton.InferInput:
    if form == "png":
        image = triton.InferInput("image", [1], "BYTES")
        return image.set_data_from_numpy(np.array([png], dtype=object))
    pixels = np.zeros((1, 1, 48, 48), dtype=np.float32)
    if defective:
        pixels[0, 0, 10:30, 24] = 3
    image = triton.InferInput("image", list(pixels.shape), "FP32")
    return image.set_data_from_numpy(pixels, binary_data=form == "binary")


def check_refusal(infer: Infer, image: triton.InferInput, status: str, words: str, version: str = "") -> None:
    try:
        infer("inspect", [image], request_id="refused", model_version=version)
    except InferenceServerException as error:
        assert error.status() == status and words in error.message(), error
    else:
        raise AssertionError(f"no error with {words!r}")


async def connect(address: str) -> triton_aio.InferenceServerClient:
    return triton_aio.InferenceServerClient(address)


def main(address: str, pngs: list[bytes]) -> None:
    client = triton.InferenceServerClient(address)
    loop = asyncio.new_event_loop()
    aio = loop.run_until_complete(connect(address))
    ways: dict[str, Infer] = {
        "sync": client.infer,
        "greenlet": lambda *args, **options: client.async_infer(*args, **options).get_result(),
        "aio": lambda *args, **options: loop.run_until_complete(aio.infer(*args, **options)),
    }
    assert client.is_server_live() and client.is_server_ready() and client.is_model_ready("inspect")
    assert loop.run_until_complete(aio.get_model_metadata("inspect"))["versions"] == ["v1"]
    for refusal in (partial(check_refusal, infer) for infer in ways.values()):
        refusal(make_input("png", b"not an image", False), "400", "neither a PNG nor a JPEG")
        refusal(make_input("png", pngs[0], False), "404", "v9", version="v9")

    seen: dict[str, str] = {}
    cases = itertools.cycle(itertools.product(ways, ("png", "binary", "json"), (False, True)))
    for serial, (way, form, defective) in enumerate(cases):
        if select.select([sys.stdin], [], [], 0)[0]:
            break
        output = triton.InferRequestedOutput("reject", binary_data=form != "json")
        result = ways[way](
            "inspect",
            [make_input(form, pngs[defective], defective)],
            request_id=f"part-{serial}",
            outputs=None if form == "png" else [output],
        )
        answer = result.get_response()
        assert answer["id"] == f"part-{serial}" and result.as_numpy("reject").tolist() == [defective], (way, form, answer)
        name, version = f"{way}-{form}", answer["model_version"]
        if seen.get(name) != version:
            seen[name] = version
            print(name, version, flush=True)
    loop.run_until_complete(aio.close())
    client.close()


if __name__ == "__main__":
    main(sys.argv[1], [Path(path).read_bytes() for path in sys.argv[2:]])
