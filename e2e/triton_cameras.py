"""Several cameras of one line, on the stock tritonclient. Usage: triton_cameras.py HOST:PORT GOOD.png NAME...

It loads each name, and then sends parts under each over HTTP and gRPC until its stdin closes. Whenever the version that
answers one of them changes, it prints that. Any error ends it.
"""

import itertools
import select
import sys
from pathlib import Path

import numpy as np
import tritonclient.grpc as triton_grpc
import tritonclient.http as triton
from tritonclient.utils import InferenceServerException


def main(address: str, png: bytes, names: list[str]) -> None:
    clients = {kind: kind.InferenceServerClient(address) for kind in (triton, triton_grpc)}
    for name, client in zip(names, itertools.cycle(clients.values())):
        assert not client.is_model_ready(name)
        client.load_model(name)
        assert client.is_model_ready(name)
    for client in clients.values():
        for name, config, words in ("axle", None, "there is no model"), (names[0], "{}", "no parameters"):
            try:
                client.load_model(name, config=config)
            except InferenceServerException as error:
                assert words in error.message(), error
            else:
                raise AssertionError(f"no error with {words!r}")

    seen: dict[tuple[str, str], str] = {}
    for serial, (kind, name) in enumerate(itertools.cycle(itertools.product(clients, names))):
        if select.select([sys.stdin], [], [], 0.005)[0]:
            break
        image = kind.InferInput("image", [1], "BYTES").set_data_from_numpy(np.array([png], dtype=object))
        result = clients[kind].infer(name, [image], request_id=f"part-{serial}")
        answer = result.get_response() if kind is triton else result.get_response(as_json=True)
        assert answer["model_name"] == name, answer
        if seen.get((kind.__name__, name)) != answer["model_version"]:
            seen[kind.__name__, name] = answer["model_version"]
            print(answer["model_version"], flush=True)
    for client in clients.values():
        client.close()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]).read_bytes(), sys.argv[3:])
