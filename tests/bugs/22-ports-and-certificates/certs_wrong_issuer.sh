#!/usr/bin/env bash
# To change the authority, the manual says to put both in every `ca` file. With the new one appended and its
# key as ca.key, `paceline certs` names the old one as the issuer, signs with the new key, and reports
# success. Running nodes take that certificate up, and nobody can connect any more. The control puts the new
# authority first in the file.


work=$(mktemp -d) && cd "$work" || exit 2
trap 'paceline down --job job &>/dev/null; rm -rf "$work"' EXIT
{ paceline up --job job --shards 1 && paceline down --job job && paceline certs --job job && paceline up --job job; } >/dev/null || exit 2
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout new.key -out new.pem -subj /O=new -days 9999 2>/dev/null || exit 2
if [[ ${1:-} == --control ]]; then cat new.pem job/tls/ca.pem; else cat job/tls/ca.pem new.pem; fi >both.pem
cp both.pem job/tls/ca.pem && cp new.key job/tls/ca.key && paceline set --job job >/dev/null || exit 2
paceline certs --job job
echo "certs: exit $?. Expected: a refusal, or a certificate that works. Seen:"
paceline set --job job --timeout 15 >/dev/null && echo "the job can be reached" && exit 0
exit 10
