"""Notices when a name that a model uses has gone to another table."""

from paceline._table import Catalog
from paceline.torch.model.layout import Layout


class Identities:
    """As one connection has heard. A new table may have the old width, and another hash size."""

    def __init__(self, layout: Layout, catalog: Catalog) -> None:
        self._layout, self._catalog = layout, catalog
        self._epoch = catalog.epoch()
        self._known = self._identify()

    def follow(self, timeout: float | None) -> bool:
        """Whether a table has been replaced. It raises for as long as the model does not fit."""
        if (epoch := self._catalog.epoch()) == self._epoch:
            return False
        known = self._identify()
        if replaced := [name for name, it in known.items() if it != self._known.get(name)]:
            self._layout.require_fit(replaced, timeout)
        self._epoch, self._known = epoch, known
        return bool(replaced)

    def _identify(self) -> dict[str, int]:
        return {name: self._catalog.identify(name) for name in self._layout.table_names}
