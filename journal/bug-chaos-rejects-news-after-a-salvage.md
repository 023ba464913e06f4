# `chaos` fails if a salvage meets a lost gateway directory

- **Found by:** a model that fixed the gateway.
- **Symptom:** `kestrel-lab chaos --seed 2 --seconds 20 --fix-rate 200 --kestrel PROGRAM --faults damage-logs,kill-gateway,roll-back-gateway,wipe-gateway` fails in its first round.
- **Cause:** The gateway sends the documented News, and the lab's FIX trader accepts none there. The fault is the checker's.
- **Fix:** None yet, and no test. No run in CI has that combination of faults.
