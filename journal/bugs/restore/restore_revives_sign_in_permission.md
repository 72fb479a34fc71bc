# A restore revives a permission to sign in

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `--revoke-others` had ended a `user add --allow-sign-in`. After the restore of an earlier backup, another
account signed in as that user.

**Cause.** The revocation keeps the user's version, and the restore copied only records with a higher one.

**Fix.** A record of the same version also ends the permission and gives the later session. Without a current replica,
the restore drops every such permission, as it drops tokens.

**Cost.** After that, administrators repeat `user add NAME --allow-sign-in` for users who had not signed in.

**Tests.** `TestRestoreRevivesNoPermissionToSignIn`, `test/reproductions/access/restore_revives_sign_in_permission.py`.
