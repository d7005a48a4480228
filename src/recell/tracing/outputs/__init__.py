"""Where written files wait, and how they reach their destination."""
