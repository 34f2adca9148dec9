"""Registers the ONNX example's models in the MLflow at MLFLOW_TRACKING_URI, as a training job would."""

import sys
from pathlib import Path

import mlflow
import numpy as np
import onnx
from mlflow.models import infer_signature


def register(folder: Path, with_spec: bool) -> None:
    mlflow.onnx.log_model(
        onnx.load(folder / "model.onnx"),
        name="model",
        registered_model_name="plate cracks",
        signature=infer_signature(np.zeros((1, 1, 48, 48), np.float32), np.zeros((1, 1), np.float32)),
        extra_files=[str(folder / "model.json")] if with_spec else None,
        pip_requirements=["onnx"],
        metadata={"notes": "Győr's set: #2\n\n" + "long " * 40, "classes": [], "parent": None},
        size_threshold=0,  # even these small weights become external data
    )


def predict(model_input: list[str]) -> list[str]:
    return model_input


examples = Path(sys.argv[1])
with mlflow.start_run():
    register(examples / "v2", with_spec=True)
    register(examples / "v3", with_spec=False)
    mlflow.pyfunc.log_model(name="other", python_model=predict, registered_model_name="pickled", pip_requirements=[])
mlflow.MlflowClient().set_registered_model_alias("plate cracks", "champion", "1")
