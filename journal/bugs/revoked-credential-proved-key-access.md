# A revoked admin credential admitted tasks to workers that can read the keys

**Found by** the independent test of the operator's tools.

**Symptom.** A user who had kept a revoked admin file ran tasks under the cluster's account.

**Cause.** `is_valid_proof` checked the issuer, role and signature, but neither revocation nor expiry.

**Fix.** A store node checks both at each submission, and caches only the verification of the signature. Tasks submitted before the revocation still run.

**Test.** `test_revoked_admin_file_does_not_admit_tasks` and `test_proof_needs_an_unexpired_certificate`.

**Cost.** Each submission with a key proof checks the revocations and the expiry. Not measured.
