"""The tested releases of SGLang."""

from kvfence.adapters.releases import Releases

RELEASES = Releases("sglang", ["1.0.1"])
