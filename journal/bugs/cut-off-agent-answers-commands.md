# An agent that was cut off from its plant answered the commands

**Found by.** A model that tested the core.

**How it showed.** `plant rollback` exited 2 and did nothing, or exited 2 and withdrew the version, or was refused and took effect later. `plant status` called a judging line stopped.

**Cause.** The command asked the agents in a race, and took the first answer or refusal.

**Fix.** It asks both for their status, and takes the one with the newest plan, then the most nodes heard. An order goes to that one alone, and its refusal is final. If it fails the other is asked, and a refusal is then exit 3.

**Test.** `TestOnlyTheAgentThatKnowsMostGetsAnOrder`, and `TestAnAgentThatIsCutOffFromItsPlantDoesNotSpeakForIt` on processes.

**Cost.** One more round trip before an order, and 250 ms if an agent is frozen. If the first to answer hears nobody, or refuses the token, the other gets 3 s.

**What was tried or weighed, and dropped.** Asking on after a refusal, as the finder suggested, lets a stale agent take what the sound one refused. A flat 250 ms would let a quick, isolated agent beat a busy, sound one.
