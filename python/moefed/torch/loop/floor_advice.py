"""Explains a round in which no expert met the privacy floors. It states this round's counts, and predicts nothing."""

from moefed.site import Site
from moefed.torch.loop.withholding import Withholding


def describe_withheld_round(site: Site, withholding: Withholding) -> str | None:
    """Return None if the floors are not the reason."""
    floors, expert_counts, site_count = site._floors, withholding.expert_counts, withholding.site_count
    if not withholding.token_counts or not withholding.shortfalls.keys() >= expert_counts.keys():
        return None
    expert = min(expert_counts, key=lambda candidate: floors.count_missing(candidate, expert_counts[candidate]))
    count = expert_counts[expert]
    missing_records, missing_positions = floors.count_missing(expert, count)
    choices = []
    if floors.find_shortfall(expert, site_count) is None:
        choices.append(
            f"Ask the operator to reserve experts (`moefed experts reserve EXPERTS --sites {site.name}`). All of this "
            "site's records then train those, and other sites no longer do."
        )
    choices.append(
        'Set mode = "differential" under [privacy] in the kit, and train with train_patients. It has no floors, but '
        "adds noise, and a patient's budget ends."
    )
    if missing_positions and site_count.records >= floors.min_records:
        # A reservation gives an expert all of the site's positions.
        positions = (site_count if missing_records else count).positions or 0
        setting = floors.min_positions_per_width * positions // ((count.positions or 0) + missing_positions)
        if setting < floors.min_positions_per_width:
            choices.append(
                f"Lower min_positions_per_width under [privacy] in the kit to {setting}"
                f"{', and have experts reserved' if missing_records else ''}. More of a record's words can then be "
                "recovered from the published weights."
            )
    outlook = "Routing changes with each version, so the same records may or may not meet the floors later."
    if site_count.records < floors.min_records:
        outlook = f"This round had only {site_count.records} records, which alone cannot meet the floors."
    return (
        f"Nothing was sent, because no expert meets the privacy floors. The closest, expert {expert}, has "
        f"{floors.find_shortfall(expert, count)}, with earlier rounds. {outlook} If the site gets no further records, "
        "it can: " + " ".join(f"({number}) {choice}" for number, choice in enumerate(choices, 1))
    )
