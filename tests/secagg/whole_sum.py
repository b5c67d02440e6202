"""The replicas' parts of one hourly sum, as one relay that holds every share and judges them too."""

from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.masked_sum import MaskedSum, ProofJudge, reveal
from lowmere.core.secagg.masks import SEED_BYTES


class WholeSum(MaskedSum):
    def __init__(self, context, keepers):
        super().__init__(context, len(keepers))
        self._keepers = keepers

    @property
    def sites(self):
        return tuple(sorted(self.shares))

    def close(self, challenge):
        self.judge = ProofJudge(self.sites, self.sketch(self.sites, challenge)).judge

    def seed_for(self, keeper, site_id):
        return self.shares[site_id].seeds[SEED_BYTES * self._keepers.index(keeper) :][:SEED_BYTES]

    def reveal(self, site_ids, totals):
        own = self.partial_sum(site_ids, bytes(len(site_ids))).astype(WORD).tobytes()
        return reveal(self.context, [[self.shares[each].connection for each in site_ids]], [own, *totals])[0]
