# Which YAML parser

`yamlfile` walks the syntax tree of `goccy/go-yaml`. That parser takes quadratic time on deep nesting, wide mappings and empty
values, so `limits.go` spends about 150 lines on refusing such files first. We ported the package to `go.yaml.in/yaml/v4` 4.0.0, which
needs none of them, to see whether they could go. The port was 160 lines shorter.

Times are single runs of `go test ./internal/yamlfile -bench Largest -benchtime 1x`, on 8 cores of a shared AMD EPYC machine.
For the messages, we deleted each character of three small fleet files in turn, or put one of 13 others before it: 19,194 files.

| | goccy | v4 |
|---|---|---|
| 4 MiB of nodes | 1.3 s, 0.9 GB allocated | 0.3 s, 0.2 GB |
| The worst 4 MiB, a list of one-letter items | 2.9 s, 2.4 GB | 4.9 s, 3.8 GB |
| Of 12,648 files that goccy refuses at the changed line, those refused at another | | 1,266, of which 840 could also name the right one |
| Of the same, those refused with no line, for a control character | | 1,057 |
| `%YAML 1.2` | Read | Refused |

We kept goccy. People meet wrong lines far more often than files of 4 MiB, and the worst case was no better. We had expected the
linear parser to win there.

The comparison found a fault in goccy, though: it drops a tab within an unquoted value, so `1<tab>2` was read as 12.
Tabs after a line's indentation now become spaces before parsing.
