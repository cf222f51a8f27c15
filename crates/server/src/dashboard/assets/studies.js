// The links to the account's studies, and to those whose means the quality plot can show beside the current study's.

import { STUDY } from "./api.js";
import { createElement, createLink, replaceContent } from "./dom.js";

/** Another study is another page, so nothing that was loaded for one is shown for another. */
export const formatStudyUrl = (name) => `dashboard?study=${encodeURIComponent(name)}`;

export function renderStudies({ studies, selection }) {
  const otherStudies = (studies ?? []).filter(({ name, state }) => name !== STUDY && state !== "importing");
  const createStudyLink = ({ name, state, version }) =>
    createElement(
      "a",
      { href: formatStudyUrl(name), title: `${state}, version ${version}`, "aria-current": name === STUDY },
      name,
    );
  const createComparisonLink = ({ name }) => {
    const isCompared = name === selection.compare;
    return createLink(`compare-${name}`, name, { compare: isCompared ? null : name }, { "aria-current": isCompared });
  };
  replaceContent("studies", studies?.length > 1 || STUDY !== "default" ? (studies ?? []).map(createStudyLink) : []);
  replaceContent("comparisons", otherStudies.length ? ["Compare with", ...otherStudies.map(createComparisonLink)] : []);
}
