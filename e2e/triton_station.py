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
import tritonclient.grpc as triton_grpc
import tritonclient.http as triton
import tritonclient.http.aio as triton_aio
from tritonclient.utils import InferenceServerException

Infer = Callable[..., triton.InferResult | triton_grpc.InferResult]
Input = triton.InferInput | triton_grpc.InferInput


def make_input(way: str, form: str, png: bytes, defective: bool) -> Input:
    kind = triton_grpc.InferInput if way.startswith("grpc") else triton.InferInput
    if form == "png":
        return kind("image", [1], "BYTES").set_data_from_numpy(np.array([png], dtype=object))
    pixels = np.zeros((1, 1, 48, 48), dtype=np.float32)
    if defective:
        pixels[0, 0, 10:30, 24] = 3
    image = kind("image", list(pixels.shape), "FP32")
    return image.set_data_from_numpy(pixels, binary_data=False) if form == "json" else image.set_data_from_numpy(pixels)


def check_refusal(infer: Infer, image: Input, status: str, words: str, version: str = "") -> None:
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
    grpc = triton_grpc.InferenceServerClient(address)
    loop = asyncio.new_event_loop()
    aio = loop.run_until_complete(connect(address))
    ways: dict[str, Infer] = {
        "sync": client.infer,
        "greenlet": lambda *args, **options: client.async_infer(*args, **options).get_result(),
        "aio": lambda *args, **options: loop.run_until_complete(aio.infer(*args, **options)),
        "gzip": partial(client.infer, request_compression_algorithm="gzip", response_compression_algorithm="gzip"),
        "deflate": partial(client.infer, request_compression_algorithm="deflate"),
        "grpc": grpc.infer,
        "grpc+gzip": partial(grpc.infer, compression_algorithm="gzip"),
    }
    for each in client, grpc:
        assert each.is_server_live() and each.is_server_ready() and each.is_model_ready("inspect")
        assert not each.is_model_ready("inspect", "v9")
    assert loop.run_until_complete(aio.get_model_metadata("inspect"))["versions"] == ["v1"]
    assert grpc.get_server_metadata().name == "kestrel" and grpc.get_model_metadata("inspect").versions == ["v1"]
    assert client.get_model_config("inspect")["input"] == [{"name": "image", "data_type": "TYPE_STRING", "dims": [1]}]
    config = grpc.get_model_config("inspect", as_json=True)["config"]
    assert config["input"] == [{"name": "image", "data_type": "TYPE_STRING", "dims": ["1"]}], config
    assert config["output"][0] == {"name": "reject", "data_type": "TYPE_BOOL", "dims": ["1"]}, config
    for way, infer in ways.items():
        bad, absent = ("StatusCode.INVALID_ARGUMENT", "StatusCode.NOT_FOUND") if way.startswith("grpc") else ("400", "404")
        check_refusal(infer, make_input(way, "png", b"not an image", False), bad, "neither a PNG nor a JPEG")
        check_refusal(infer, make_input(way, "png", pngs[0], False), absent, "v9", version="v9")

    seen: dict[str, str] = {}
    cases = itertools.cycle(itertools.product(ways, ("png", "binary", "json"), (False, True)))
    for serial, (way, form, defective) in enumerate(cases):
        if select.select([sys.stdin], [], [], 0)[0]:
            break
        is_grpc = way.startswith("grpc")
        if is_grpc and form == "json":
            continue
        output = triton_grpc.InferRequestedOutput("reject") if is_grpc else triton.InferRequestedOutput("reject", binary_data=form != "json")
        result = ways[way](
            "inspect",
            [make_input(way, form, pngs[defective], defective)],
            request_id=f"part-{serial}",
            outputs=None if form == "png" else [output],
        )
        answer = result.get_response(as_json=True) if is_grpc else result.get_response()
        assert answer["id"] == f"part-{serial}" and result.as_numpy("reject").tolist() == [defective], (way, form, answer)
        name, version = f"{way}-{form}", answer["model_version"]
        if seen.get(name) != version:
            seen[name] = version
            print(name, version, flush=True)
    grpc.close()
    loop.run_until_complete(aio.close())
    client.close()


if __name__ == "__main__":
    main(sys.argv[1], [Path(path).read_bytes() for path in sys.argv[2:]])
