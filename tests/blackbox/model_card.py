"""ALSA cards that tests/probe/model_card.cpp models."""

from pathlib import Path

from product import CORVANE, as_file


def plug_in(folder, monkeypatch, **cards):
    """These are then the only cards that ALSA knows. Returns the cable that joins them all."""
    cable = as_file("", folder / "cable")
    lines = [f'pcm_type.model_card.lib "{Path(CORVANE).with_name("libmodel_card.so").resolve(strict=True)}"']
    lines += [f'pcm.{name} {{ type model_card cable "{cable}" {settings} }}' for name, settings in cards.items()]
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(as_file("\n".join(lines), folder / "alsa.conf")))
    return cable
