#!/bin/bash
# proto.sh SECONDS RATE VARIANT...; a variant is d[:ENV,ENV] or g[:ENV,ENV]
P=${P:-target/release}; port=${PORT:-21500}; s=$1; rate=$2; shift 2
d=$(mktemp -d /var/tmp/gw.XXXX); trap 'jobs -pr | xargs -r kill; wait; rm -rf $d /dev/shm/gwp$$' EXIT
$P/kestrel cluster init --dir $d/c --base-port $port >/dev/null
$P/kestrel cluster up --dir $d/c >$d/log 2>&1 &
$P/kestrel status --dir $d/c --all --wait 60 >/dev/null
n=0
for v in "$@"; do n=$((n+1)); e=$(echo "${v:2}" | tr , ' '); : > $d/g.log
 if [[ $v == d* ]]; then r=$(env $e $P/examples/fix_load --rate $rate --seconds $s direct --dir $d/c --client $n 2>&1)
 else
  st=s$n; [[ $v == *SHM* ]] && st=/dev/shm/gwp$$/$n
  (umask 077; printf 'listen_address="127.0.0.1:%s"\nclient=%s\nstate_directory="%s"\nsession=[{comp_id="L%s",id=1,password="x"}]\n' $((port+7)) $n $st $n > $d/c/gateway.toml)
  env $e $P/kestrel gateway --dir $d/c 2>$d/g.log & g=$!
  until grep -qs 'opened a cluster' $d/g.log; do kill -0 $g || exit; sleep .02; done
  [[ $v == *PERF* ]] && (sleep 1.5; perf record -q -F 5000 -o /var/tmp/perf.data -p $g sleep 2) &
  r=$(timeout $((s+6)) $P/examples/fix_load --rate $rate --seconds $s gateway --address 127.0.0.1:$((port+7)) --sender L$n --password x 2>&1)
  r="$r cpu $(cat /proc/$g/task/*/schedstat | awk -v c=$((rate*(s+1))) '$1/c>300{printf "%.1f ",$1/c/1000}')"
  kill $g; wait $g
 fi
 echo "${v//K_/} ${r:0:200}" | sed -E 's/p50 //; s/ us, (p99|p99.9|max) /\//g; s/ us, [0-9]+ requests//; s/=1\b//g'
 [[ $v == *T=1* ]] && grep TRACE $d/g.log | cut -c7- | grep -v -E '^(round|sync_wait|output_q)' | tr '\n' ' ' && echo
done; true
