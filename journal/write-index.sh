#!/usr/bin/env bash
# Rewrites journal/README.md from the title of each entry.
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")"
export LC_ALL=C
{
  echo "# Journal"
  echo
  echo "Each entry has a problem, the options that were tried with their numbers, and the choice. An entry"
  echo "describes its own commit, and [docs/](../docs) the present. [Acknowledgements](acknowledgements.md)"
  echo "credits the sources of ideas. \`journal/write-index.sh\` writes this index."
  for directory in design measurements bugs; do
    printf '\n## %s\n\n' "${directory^}"
    for entry in "$directory"/*.md; do
      echo "- [$(sed -n '1s/^# //p' "$entry")]($entry)"
    done
  done
} >README.md
