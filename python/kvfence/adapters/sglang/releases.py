"""The releases of SGLang with which the back end has been tested."""

from kvfence.adapters.releases import Releases

RELEASES = Releases("sglang", ["1.0.1", "1.0.2"])
