# An edited backup added a second person

**Found by** a model that tested access, from reading. A backup had only checksums, so an admin could restore any state under `two_people`.

**Fix.** HQ seals the state with a key that derives from the CA's. Under `two_people`, it takes changes from an unsealed backup only with a token from a replica's identity folder. `TestUnderTwoPeopleAnAdminRestoresOnlyWhatHQHasWritten`.

**Cost.** That also holds for backups from before release 5.
