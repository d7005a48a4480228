# A volatile task returned a nested result that its user may not read

**Found by** the independent test of the operator's tools.

**Trigger.** Under a service account, a task with `cache=False`, or one that raised or crashed, had a nested task whose input only the
service account could read.

**Effect.** The user received the content.

**Cause.** The nested client validated the saved result under the worker's account, and nobody checks the inputs of an outcome that is not
saved.

**Fix.** Under another account than its user's, `Validator.find_changes` tests that user's access to each input and to its physical path. A
denial sends the parent to the private worker before it gets the value.

**Test.** `test_saved_result_of_a_nested_task_needs_the_users_access` in `tests/outputs/test_service_account.py`.

**Cost.** Nested tasks under a service account need a few `stat` calls per input.
