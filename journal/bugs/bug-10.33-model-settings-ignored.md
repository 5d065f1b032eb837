# 10.33: a raised token limit was ignored, and a model that needs a prompt was accepted

- **Found by** an independent tester's script: 256 of 384 tokens were read. `init` also accepted E5, and a directory without its pooling.
- **Cause.** The lowest of three limits applied, one of them stale. Nothing looked for a prompt.
- **Fix.** A new exchange does not pin `tokenizer_config.json` if its limit is the stale one. The rule for pinned files is unchanged, so existing exchanges keep their vectors, and both releases agree. A prompt in the configuration, or E5's or Nomic's prefixes in the model card, is refused. A copy without those files cannot be recognized.
- **Tests.** `tests/unit/encoder/test_encoder.py`.
